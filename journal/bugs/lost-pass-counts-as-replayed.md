# `step.replayed` was true in a pass that one rank had never ended

**Found by** an independent test of the core under faults.

**How it showed.** Rank 0 was killed in the pass of step 10, and the log said that this pass may be lost. A later replay ran that pass
with `step.replayed` true, so a write that it guarded was skipped there too.

**Cause.** The leader called a pass done if the state had been compared since. It did not consult `View.cut_short`.

**Fix.** The history keeps the passes and ranks that the log has named, until a replay has run them and gone on to a commit. In a replay
the flag is false on those ranks alone. Such a rank may then be the only one to call a guarded `job.checkpoint`, which stopped the job in
`37-follower-in-replay-not-replayed`. So its names do not count, like those of a worker that ran no pass. A pass that evaluated or left the loop
has the flag false on every rank already.

A flag that is false on all ranks was weighed and not built. The loss of any machine would repeat rank 0's writes.

**Test.** `tests/interface/test_lost_passes.py`. The outside check asked for the flag to be true in every old pass. It now excuses a pass at
which the life of that rank's worker ended (any worker's, if the world size changed there), or that the rank had never come to, and under `balance` those that a follower may have owed then.

**Cost.** A rank that is named may well have ended its pass, and then writes twice. Under `balance` that holds for each pass since the
last comparison.

**What is left (open).** The ledger does not say which passes a new worker missed while it started under `balance`, so those are not made up.
No fix was built. The expected failure is in `tests/open/test_repeats.py`.
