# A second start whose hosts had the same names took a running job

**Found by** an independent test of moved seats.

**How it showed.** `launch --hosts localhost` was given in a second container, with the same shared folder. It took up the history and committed steps, and the first run exited 2.

**Cause.** The holder of the lock or the lease was known only by its addresses.

**Fix.** The holder also names its last run's token, and its leader rewrites the lock's file as it does a lease. A leader whose ledger lacks that token watches the file, and exits 2 if it changes.

**Test.** `test_namesakes_share_a_folder_only_if_they_know_its_run`, in `tests/launcher/test_shared_folder.py`. It was written with the fix.

**Cost.** One small synced write every second or two. After a kill, a start on empty disks waits 12 s for the lease even at the same addresses. Two namesakes that start within the same second or so are still told apart only when their histories diverge.
