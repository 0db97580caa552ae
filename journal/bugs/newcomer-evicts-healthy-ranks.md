# A new worker's wait for the state got every healthy rank killed

**Found by** an independent test of resizes.

**How it showed.** Every rank's pass took over three deadlines, so none lagged. The job grew by a machine, and all the old workers were killed in their pass for missing the deadline.

**Cause.** The deadline runs while any worker is blocked, and one that waits in `join` is. Its donors were blamed, though they were in step with each other.

**Fix.** The clock stands still while every worker that has a state is at work in a pass, as it does for `job.unhurried()`. It starts when the first of them ends its pass, or waits for another.

**Test.** `test_a_newcomers_wait_for_the_state_is_no_fault_of_ranks_that_are_all_in_a_pass`.

**Cost.** If the only workers left all hang in a pass, a new worker no longer gets them replaced. That is the case of every rank hanging.
