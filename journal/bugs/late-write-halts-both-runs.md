# A write that was delayed past a lease's takeover halted both runs

**Found by** a reading of [an earlier fix](04-one-job-runs-twice-on-a-store.md).

**How it showed.** The new run met a file of the old run's history, and halted with "have diverged" until that file was deleted by hand.

**Cause.** A leader could not tell its predecessor's file from a successor's.

**Fix.** A successor must first watch the lease stand still for ten seconds. So a leader that has renewed it without such a gap, ever since the history last agreed with its ledger, has none. It removes the file, and writes its own entries again.

**Tests.** `test_a_write_that_comes_after_a_takeover_is_removed` and the two after it, on the real archivist and tenancy. No write to a real store was delayed.

**Cost.** None without such a file. [The rest](late-write-halts-both-runs-rest.md) is open.
