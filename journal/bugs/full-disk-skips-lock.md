# A full or read-only shared disk left a job without its lock

**Found by** an independent test of suspected bugs in storage and the guards.

**How it showed.** The disk was full for the first seconds of a job. A second start later ran beside it, and
both exited 0 with different digests.

**Cause.** The lock was tried once, and every error was taken for a file system without locks.

**Fix.** Only the errors that mean "no locks" lead to [a lease](04-one-job-runs-twice-on-a-store.md). After any
other the job begins, but each write of the history first needs the lock, and is tried every second.

**Test.** `test_a_lock_that_could_not_be_taken_at_the_start_is_taken_later` and
`test_a_full_disk_is_not_taken_for_one_without_locks`, in `tests/launcher/test_shared_folder.py`.

**Cost.** None was seen.
