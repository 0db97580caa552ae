# A ledger's old note outlived its move to another address (fixed)

**How it showed.** `test_entries_survive_a_resume_on_other_ports` failed once, when several test suites shared a machine. Reuse of a port was the first guess. But the note was still
in `/dev/shm`, and named that test's own ledger. Such a note could let an old copy of the ledger vote at once, if the job went back to its old addresses.

**Cause.** Each coordinator's sweep locked every note in order to read it, and skipped one that was locked. So two sweeps at once could hide a note from each other.

**Fix.** A sweep locks only a note that it is about to delete.

**Test.** `tests/coordinator/test_ledger_files.py`, seen to fail.
