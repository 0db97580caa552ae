# `step.replayed` was true in a pass that one rank had never ended

**Found by** an independent test of the core under faults.

**How it showed.** Rank 0 was killed in the pass of step 10, and the log said that this pass may be lost. A later replay ran that pass
with `step.replayed` true, so a write that it guarded was skipped there too.

**Cause.** The leader called a pass done if the state had been compared since. It did not consult `View.cut_short`.

**The flag stays as it is.** Two fixes were built, and both did more harm than the bug. Here a write is missing and the log says that it may be.
With either fix, an older write could replace a newer one in silence (`made-up-pass-overwrites-newer-export.md`).

1. The history kept the passes and ranks that the log had named, and a replay had the flag false in those passes, on those ranks alone.
   Such a rank's `job.checkpoint` names did not count. The missing write was made up, but out of order. The outside check had to excuse those passes.
   It did not cover the passes that a new worker misses while it starts under `balance`, which the ledger does not have.
2. The flag stayed false on that rank from its first lost pass to the end of the replay. That gave the newest export in one of four trials.

A flag that is false on all ranks from the lost pass on was only reasoned about. The loss of any machine would repeat rank 0's writes,
and a replay that ends early would still leave an old export.

**Fix.** The manual calls the flag a hint, and no example uses it. What must not be lost goes through [`job.on_metrics`](../delivering-metrics.md).

**Test.** `tests/interface/test_on_metrics.py` has both faults: the pass that rank 0 lost, and the steps that go by while it starts again.
