# `launch` took back a ledger that had been renamed to get it out of the way

**Found by** reading, in an independent test of the operator's tools, and then reproduced.

**How it showed.** After `mv coordinator-1 coordinator-1.bad`, the next `launch` renamed it back.

**Cause.** Every folder that matched `coordinator-*` counted as the job's.

**Fix.** `RunFiles.folders_of` takes only the names that a launcher gives.

**Test.** `test_a_ledger_that_was_moved_away_stays_there`, in `tests/launcher/test_former_hosts.py`.

**Cost.** None.
