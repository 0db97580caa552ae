# One machine with too little memory failed a pool, if it had lasted two steps

**Found by** the pool's own list of limits. Memory often peaks later, at a checkpoint or an evaluation.

**How it showed.** After 20 kills of one machine's worker, the whole pool exited 1.

**Fix.** A pool turns that machine away while another older one is sound, but only one in each step. Otherwise a record that fits on no machine would use up machines for ever.
Crashes of an older machine still fail the job, since they mostly come from the program. The simulator has no such fault.

**Tests.** `test_an_older_machine_that_runs_out_of_memory_is_turned_away` and `test_a_step_for_which_no_machine_has_the_memory_still_fails_the_pool`.
