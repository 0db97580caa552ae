# Leads on pools

Each was run on real processes.

| Lead | Verdict |
| --- | --- |
| A history in `np.empty` blocks a shrink | [True, and open](bugs/unwritten-array-blocks-a-shrink.md) |
| A machine of a finished pool exits 0 even if `steps` was raised | True, and as the manual says: it runs no script, so that whatever adds machines cannot begin the job again. After `samestep resume`, the job went from 5 steps to 9. But with coordinators apart, that machine printed only "finished after 5 steps". It now says that the job had finished already, and names `resume`. `test_a_machine_that_comes_after_the_end_does_not_begin_the_job_again` checks that |
