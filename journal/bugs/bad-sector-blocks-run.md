# One ledger of three with a lasting read error stopped every reading tool

**Found by** an independent test of [an earlier fix](read-error-empties-ledgers.md), which caused it.

**How it showed.** With EIO on one `ledger.sqlite`, `status` and `load_state` failed, and each resume exited 1 with no remedy named.

**Cause.** An unreadable ledger was no longer corrupt, and the tools passed over only corrupt ones.

**Fix.** Where a folder has all of a job's ledgers, the tools pass over a minority that cannot be read, since any majority
has every commit. The coordinator's message now says to move its folder away if the error lasts.

**Not changed.** The resume still exits 1 until that is done, so the case's check fails on that line. A start needs every
coordinator, and this one could take part only by giving up a ledger that may be sound. Nothing tells a lasting
error from a long one.

**Test.** `test_the_tools_pass_over_a_minority_of_unreadable_ledgers`, in `tests/coordinator/test_disk_errors.py`.
