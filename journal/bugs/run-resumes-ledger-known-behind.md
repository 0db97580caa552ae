# `run` resumed one launched host's folder, though its ledger was behind

**Found by** an independent test of the ledger and the disks.

**How it showed.** The third host's coordinator was paused from step 20, and the job was stopped at 106. `samestep run` on that host's folder resumed at step 21 with no word.

**Cause.** Only `launch` counted the ledgers. `run` started two empty coordinators beside the one that it found.

**Fix.** `run` treats such a folder as a job that drops all its other hosts, and exits 2 before it changes anything unless the ledger suffices. For both commands, a ledger has seen
the stop only if it is as long as the leader's was then, so one that ends in an earlier run's halt does not count.

**Tests.** `test_run_takes_over_a_hosts_folder_only_once_that_is_adopted` and `test_run_refuses_one_hosts_folder_of_a_killed_job`, in `tests/launcher/test_former_hosts.py`.

**Since then.** A stop no longer suffices. With no shared folder, `run` on one host's folder needs [`samestep adopt`](../runs.md).
