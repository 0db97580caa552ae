# `step.replayed` is true in a pass that one rank never ended (open)

**Found by** an independent test of the core under faults.

**How it shows.** Rank 0 is killed in the pass of step 10, and the log says that this pass may be lost. A later replay runs that pass
with `step.replayed` true, so a write that it guards is skipped there too.

**Cause.** The leader calls a pass done if the state has been compared since. It does not consult `View.cut_short`.

**Not fixed.** Two ways were weighed, and neither is built. A flag for each rank would make ranks disagree on a guarded `job.checkpoint` or
evaluation, which stops the job, as in `37-follower-in-replay-not-replayed`. A flag that is false on all ranks repeats the guarded writes
of every rank that did end the pass, in each later replay, and the outside check forbids that.

**Test.** An expected failure in `tests/open/test_repeats.py`.
