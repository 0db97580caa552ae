# `stop` on a shared folder reported the last halt of a job that was resuming

**Found by** an independent test of the ledger and the disks.

**How it showed.** From a resume until its first new commit, `stop --dir SHARED`, or `--dir` on a host without a coordinator, printed the earlier halt and
exited 0. The job ran on.

**Cause.** `stop` refused a shared folder only if its history had no halt. But a run writes nothing there until it has taken the job further.

**Fix.** It also looks at the folder's lock or lease, without taking either. If other coordinators than the `--dir`'s own hold it, `stop` exits 2 and names them.

**Test.** `test_stop_refuses_the_shared_folder_of_a_job_that_is_resuming`, in `tests/launcher/test_used_folders.py`.

**Cost.** `stop` on a shared folder also exits 2 while a stopped job's coordinators still run, or after a kill has left a lease. `status` on that folder still
shows the last halt, which is what its history has.
