# One job's `--dir` was accepted as another's `--checkpoint-dir`

**Found by** an independent test of the operator's tools.

**How it showed.** The second job began at step 0 and wrote its history there. The first then exited 2 with "have
diverged", and the remedy was refused too.

**Cause.** A run's folder has no `samestep.job` at its top, so it looked free.

**Fix.** Before it takes the lock, a coordinator refuses a folder that holds ledgers and no history, unless its own
ledger is among them.

**Test.** `test_a_runs_folder_is_no_other_jobs_shared_folder`, in `tests/launcher/test_used_folders.py`.

**Cost.** None.
