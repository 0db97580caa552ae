# A drained machine trained again

**Found by** an independent test of pools.

**How it showed.** A drained machine stayed for its seat. When its set was lost, it took ranks in the next one, and never exited.

**Cause.** Only SIGTERM kept a machine from looking for the next set.

**Fix.** A machine that has had notice in any way leaves with its set.

**Test.** `test_a_drained_machine_leaves_when_its_set_is_lost`, in `tests/faults/test_pool_folders.py`. It failed before the fix.
