# `--recover origin` dropped a fork's data

**Found by** an independent test of saved state.

**How it showed.** A fork on fewer workers offered that option, and then exited 0 with 30 of 40 rows.

**Cause.** The check of the size excused that option, but a fork's origin is a checkpoint that already has each rank's data.

**Fix.** It is neither excused nor offered if that checkpoint has a higher rank's own data. Such a fork needs its workers, or `--recover lossy`.

**Test.** `tests/postmortem/test_whole_checkpoints.py`, and the reproduction.
