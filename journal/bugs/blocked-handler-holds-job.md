# A rank that blocked in an exception handler held the job

**Found** as a limit of the fix of `failed-body-hangs-job`, and then reproduced on real processes.

**How it showed.** One of two ranks raised in its pass, and slept in the handler around the loop. The job never ended.

**Cause.** A worker whose pass had failed called itself unhurried, since replacing it as a late rank would skip the rest of that pass.

**Fix.** It tells its agent that the pass has failed. If it has not exited after three deadlines, which double each time, it counts as crashed:
its stack is logged, the pass runs again, and the third time ends the job. So does a kill from outside in that time repeat the pass.

**Option that lost.** Going back to a checkpoint as soon as the pass fails would kill the worker before it reports its exception, and would count no crash.

**Test.** `test_a_rank_that_blocks_after_its_pass_has_failed_counts_as_crashed`.

**Cost.** A handler gets three deadlines, unless it is in `job.unhurried()`.
