# A colleague who read a stopped run kept its owner from resuming it

**Found by** an independent test of the operator's tools.

**How it showed.** Another user of the group ran `steps`. The owner's resume then failed with "attempt to write a
readonly database".

**Cause.** Even a read-only connection makes SQLite's `-wal` and `-shm` files where it can, and leaves them.

**Fix.** A database whose log is missing or empty is opened as immutable, which makes no file. If a coordinator starts
and rewrites it during the read, the rows' checksums fail the read.

**Test.** `test_reading_a_stopped_run_makes_no_file_in_it`, in `tests/launcher/test_used_folders.py`.

**Cost.** None.
