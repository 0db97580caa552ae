# A checkpoint that was recorded late ended the probation of a copy

**Found by** the simulator, twice, in the job of [donors](../donors.md). No release had it.

**How it showed.** A job finished, and rank 1 had a mark that only rank 0 had set. In the other run, under `balance`, rank 1 had counted 1 pass of 20.
In both, a commit soon after a kill said that the ranks' data differed, and the job did not go back.

**Cause.** A checkpoint that lacks only its writers' answers outlives its view. So the ledger had the commit of step 8, the view that gave rank 1 a copy, and then the checkpoint of step 8.
That entry repeats the comparison of step 8, in which all ranks were equal. It was taken for the vote that ends a probation.

**Fix.** No comparison of a step that was committed before a view counts in that view. That was so already for a view that goes back.
With that line, both seeds pass at the commits at which they were found. On later code, 1,500 seeds of `donors` had missed the bug, so it has a story.

**Test.** `test_a_checkpoint_that_is_recorded_late_does_not_vouch_for_a_later_copy` failed with "rank 1 has rank 0's mark".

**The same in a [pause](../pauses.md).** Its checkpoint is of a step that is not committed yet, so that rule does not cover it. Every pause therefore records its comparison at once, as `Compared`, and the checkpoint's entry is marked as a repeat.
This was found by reading. `test_a_pauses_checkpoint_does_not_vouch_for_a_later_copy` plants it.

**A false alarm beside it.** The referee compared such a late checkpoint with the workers of a job that had since gone back, in 8 seeds of 1,500. It now excuses the one try that was open when the job went back, if all had come to its step.
