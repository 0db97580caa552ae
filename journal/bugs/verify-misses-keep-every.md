# `verify` passed a run that had lost its `--keep-every` checkpoints and its first

**Found by** an independent test of checkpoints.

**How it showed.** With the files of steps 0, 10, 20, 30 and 40 deleted, it exited 0.

**Cause.** Its list of the files that must exist had only the newest and the named ones.

**Fix.** The list also has the job's first, and those of its own that are kept for good.

**Test.** `test_verify_misses_no_checkpoint_that_is_kept_for_good`, in `tests/launcher/test_kept_files.py`.

**Cost.** A run whose owner has deleted such files to make room fails the check.
