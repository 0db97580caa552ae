# A rank that was read just after `join` still went stale

**Found by** an independent test of an earlier fix.

**How it showed.** With `IS_MAIN = job.rank == 0` before the loop, a pool finished with no export once rank 0 had left.

**Cause.** The watch ended at `join`, and did not cover `job.rank`.

**Fix.** It covers both until the loop begins.

**Test.** `test_a_program_that_has_read_its_rank_at_the_start`.

**Cost.** More programs have one worker started again when rank 0 leaves.
