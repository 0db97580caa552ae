# A misfit halted a pool if it was gone before a leader had voided its results

**Found by** a review of the known limits.

**How it showed.** A newcomer put other bits into a sum, and was lost before its vote. The others ran the step again, and the job exited 4 with "a retry gave other bits".
A leader that dies between turning such a machine away and its roll call leaves the agents in the same state. That way was not run.

**Cause.** Only the leader's order made agents forget a spoilt sum.

**Fix.** An agent also forgets a step's results when a view lacks a machine that owed a proof in that step.

**Test.** `test_a_misfit_that_is_lost_before_it_is_judged_leaves_no_trace`.

**Cost.** If a sound newcomer is lost at that moment, the others compute the step again, and that retry is not compared with the first try.
