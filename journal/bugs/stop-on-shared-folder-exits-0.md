# `stop` on a running job's shared folder exited 0 and stopped nothing

**Found by** an independent test of the operator's tools.

**How it showed.** `stop --dir SHARED` printed "interrupted, or still running", and the job ran on.

**Cause.** Any folder without a lock was taken for a job that is over, and a shared folder does not say how to reach the leader.

**Fix.** If that folder's history ends in no halt, `stop` exits 2 and asks for `--dir` or `--coordinators`.

**Test.** `test_stop_refuses_the_shared_folder_of_a_running_job`, in `tests/launcher/test_used_folders.py`.

**Cost.** It also exits 2 for the shared folder of a job that was killed.
