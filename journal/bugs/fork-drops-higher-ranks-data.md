# A fork between checkpoints dropped the higher ranks' data

**Found by** an independent test of saved state.

**How it showed.** Ten ranks each kept a list. After a fork at step 30, the higher ranks had only the values since then.

**Cause.** The rerun took at most eight workers, and the fork kept its checkpoint.

**Fix.** If the ranks differ in their data, the rerun has the job's size, and another `--workers` is refused. A wide job's fork then needs as many workers on one machine, or a step with a checkpoint.

**Test.** `tests/postmortem/test_whole_checkpoints.py`, and the reproduction.
