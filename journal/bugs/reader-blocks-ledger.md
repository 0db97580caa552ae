# Any user who could read a run's folder could stop its commits

**Found by** an independent test of suspected bugs in storage and the guards.

**How it showed.** Another user took shared locks on the ledgers' files, and every coordinator said "database is locked". A lock on the run's folder, or on `samestep.lock` in the shared folder, kept a job from resuming.

**Cause.** Whoever may read a file may lock it, and everything that samestep locked had the umask's mode.

**Fix.** Whatever a job must lock is closed to those who may only read:

| Lock | Now |
| --- | --- |
| SQLite's `-shm` file, and a database while it is being made | Private |
| A run's, an agent's or a coordinator's folder | A private folder `.lock` inside is locked in its place |
| `samestep.lock` | Only those who may write to it can open it |

The ledger itself stays readable. Another user reads a running job's ledger from a copy, which is made again if the write-ahead log began anew meanwhile.

Making the whole ledger private would have shut colleagues out of a run (`others-cannot-read-run`). A private lock file was dropped too. On NFS a file's lock is kept by the server, where it outlives a dead machine, while a folder's is local.

A folder that has [a job's files](stranger-takes-name-or-lock.md) and no `.lock` may hold a running job of 0.3.0. So there the folder's own lock is still heeded, until the first start.

**Test.** `test_a_readers_locks_hold_up_neither_a_commit_nor_a_resume`.

**Cost.** One empty folder in each of those folders. Another user's tools copy a live ledger to read it.
