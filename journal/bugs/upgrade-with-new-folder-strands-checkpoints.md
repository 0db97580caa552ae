# A job of 0.3.0 that was upgraded and moved to another shared folder at once left its checkpoints behind

**Found by** an independent test of the fix of `new-shared-folder-strands-checkpoints.md`.

**How it showed.** 0.3.0 stopped a job with `--checkpoint-dir A`, and its first resume after the upgrade gave `--checkpoint-dir B`.
Nothing was copied. The job replayed from step 0, and `verify` then missed the checkpoint of step 0.

**Cause.** The former folders were taken from the ledger's views, in which 0.3.0 did not record them.

**Fix.** The launcher tells its coordinators the folder that `run.json` names. It overwrites that only once a leader answers, which is
after the copy, so a start that is cut short loses nothing.

**Test.** `test_an_old_runs_checkpoints_follow_it_to_another_shared_folder`, in `tests/postmortem/test_released_runs.py`.

**Cost.** None. Coordinators that are started by hand have no `run.json`, so their first resume still needs the old folder.
