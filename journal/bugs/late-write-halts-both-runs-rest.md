# A late write still halts a run whose leader has changed since the takeover (open)

**Found by** the work on [the first part](late-write-halts-both-runs.md).

**How it shows.** If the former run's file first shows to a later leader or a later run, or in a folder with locks, the job exits 2 until it is deleted by hand. No commit is lost.
By reading, a late write of the lease itself can halt both runs too, and the same command then resumes.

**Narrowed.** The files often show which came first. One that begins past the parting was written after a listing which had its own branch, and not the other.
Any leader that has the ledger then removes the other file, whatever became of the lease. `test_a_later_leader_removes_a_write_that_came_after_two_saves` shows that, on the real archivist.

**What is left.** No file begins past the parting if the new run has saved only once, or has just merged all its files. A start on empty disks has no ledger to judge by, and exits 2.

**Why that is open.** Without an unbroken lease, that file may be a successor's, and removing it would lose commits. Preferring the branch that begins with a take-up was weighed on paper: where locks fail, a mistaken second start would then end the first.
Files that are named by their start and created exclusively would close it, but that is another format.

**Test.** `test_a_later_leader_outlasts_a_former_runs_late_write`, an expected failure.
