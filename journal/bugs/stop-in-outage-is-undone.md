# The next machines undid a stop that was given in an outage

**Found by** an independent test of pools.

**How it showed.** `stop` halted a pool whose folder was read-only. When the folder was back, new launches trained on with no `resume`, and set aside the ledgers that had the halt.

**Cause.** Only the folder tells later machines of a halt, and the coordinators left before it had one.

**Fix.** A host with a seat notes the halt that its leader reported. It stays until it has written the rest of its ledger to its set's copy of the history, and a later launch on that `--dir` does the same first. The usual fence between sets covers that write.

**Test.** `test_a_stop_in_an_outage_reaches_the_folder_afterwards`, in `tests/faults/test_pool_folders.py`. It failed before the fix.

**Cost.** Those hosts stay for up to ten minutes. If they and their disks are all gone before the folder returns, nothing has the halt.
