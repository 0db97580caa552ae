# A checkpoint of 0.5.0 that lacked data was restored all the same

**Found by** an independent test of upgrades.

**How it showed.** 0.5.0 stopped a job that had `losses = [update(x) for x in steps]`, or a list of DataFrames. This version resumed it without the earlier items, and exited 0.

**Cause.** 0.5.0 did not save those. Its checkpoint has no trace of the first, and lists the second together with threads and futures.

**Fix.** `state/outside/older.py` finds in the program what such a checkpoint would lack, and the job exits 2 with its name. A listed name passes only if the source gives it nothing but sinks. Carried data has format version 2. A checkpoint may have no such data at all, so the ledger's `StateCheck` also says which release made it.

**Cost, and what is left.** The data is not in the file, so only a replay can bring it back. Even a short job must be given `--recover origin`. A sink that a function of the program's returns is refused too.

**Test.** `tests/state/test_older_carried_data.py`.
