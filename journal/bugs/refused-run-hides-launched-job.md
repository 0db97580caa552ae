# A refused `run` made `stop` exit 0 while a launched job went on

**Found by** an independent test of the operator's tools.

**How it showed.** `samestep run` was given the `--dir` of a job under `launch`, and exited 2. From then on `status`
said "interrupted", and `stop` did nothing.

**Cause.** Both commands rewrote `run.json` before their coordinators found the ledgers locked.

**Fix.** Each first looks at the locks of the folders that it would use, and `launch` also at that of `run`. `launch`
cannot lock the whole `--dir`, since several hosts may share it.

**Test.** `test_a_second_start_leaves_a_running_job_within_reach`, in `tests/launcher/test_used_folders.py`.

**Cost.** The refusal takes three seconds, which a killed job gets to let go.
