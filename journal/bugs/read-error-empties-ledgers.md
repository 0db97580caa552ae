# A passing read error made every coordinator give up its ledger

**Found by** an independent test of the ledger and the disks.

**How it showed.** Reads of `ledger.sqlite` gave EIO for a second while a job resumed. All three
coordinators logged "is corrupt", moved their ledgers to `corrupt-*` and started empty. 666 confirmed
steps became 0, or with a shared folder, 609 became 3.

**Cause.** SQLite turns EIO on a read into `SQLITE_CORRUPT`, or into a line of `quick_check`'s output.
The ledger believed either at once.

**Fix.** What SQLite says of the database in place is only a suspicion. The files are then copied to
the temporary folder by plain reads, whose errors cannot be mistaken, and the copy gets every check.
Only if the copy fails is the ledger set aside. Otherwise the coordinator exits 1 with "nothing is
lost". A running coordinator and the reading tools come to the same function, `_verdict`.

| Option | Why not |
| --- | --- |
| Ask SQLite for the errno | Python does not expose it, and a query has replaced the extended code by then |
| Try again for some seconds | Any length of time is a guess, and a longer fault would still empty the ledgers |
| Read the file once, then check it in place again | The error may come back between the two |

**Test.** `test_read_errors_leave_the_ledgers_as_they_are`, in `tests/coordinator/test_disk_errors.py`.

**Cost.** Setting a ledger aside needs room for a copy in the temporary folder. A ledger with a sector
that never reads again is no longer set aside by itself: [its coordinator names it](bad-sector-blocks-run.md).
