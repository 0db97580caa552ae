# One ledger of three with a lasting read error stopped every reading tool

**Found by** an independent test of [an earlier fix](read-error-empties-ledgers.md), which caused it.

**How it showed.** With EIO on one `ledger.sqlite`, `status` and `load_state` failed, and each resume exited 1 with no remedy named.

**Cause.** An unreadable ledger was no longer corrupt, and the tools passed over only corrupt ones.

**Fix.** Where a folder has all of a job's ledgers, the tools pass over a minority that cannot be read, since any majority
has every commit. The coordinator's message now says to move its folder away if the error lasts.

A start needs every coordinator, since none knows that its disk is current. But an unreadable ledger is a damaged
one, and at most a minority is damaged. So `run` first reads each ledger's files. If a minority fails, and all others pass
their checks and are not empty, it writes the rollback guard's note for those, and starts only them. The unreadable one is not
touched, and catches up in the first run that can read it.

| Option | Why not |
| --- | --- |
| Move the ledger aside after some failed starts | Nothing tells a lasting error from a long one, and it may be sound |
| Let its coordinator use a second, empty folder | What that one acknowledged would be forgotten when the first can be read again |

`launch` keeps its addresses, so its notes last, and it already resumed beside such a ledger. After a reboot of every
machine it needs all coordinators, as always.

**Test.** `test_the_tools_pass_over_a_minority_of_unreadable_ledgers`,
`test_a_job_resumes_beside_one_ledger_that_stays_unreadable` and `test_an_empty_ledger_does_not_outvote_an_unreadable_one`,
in `tests/coordinator/test_disk_errors.py`.

**Cost.** `run` reads the ledgers' files once more at its start, which its coordinators then find in the page cache.
