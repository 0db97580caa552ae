# A baseline evaluation on rank 0 made every later stop unfit for a fork

**Found by.** An independent test of the operator's tools.

**How it showed.** Rank 0 called `eval()` before the loop, and the loss function called `train()`.
Every fork was refused for ranks in different modes, although all were in train mode.

**Cause.** The ranks compared which modes had changed since the loop began, and they began unlike.

**Fix.** They compare the modes that the last pass left. A worker that has had no pass reports none.

**Test.** `test_ranks_that_began_in_different_modes_and_now_agree_can_be_forked` in
`tests/interface/test_references.py`.

**Cost.** None was measured. Checkpoints that an earlier release marked so stay marked.
