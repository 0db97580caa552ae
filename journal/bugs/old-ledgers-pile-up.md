# A machine kept the ledgers of every set that it had outlived

**Found by** an independent test of pools.

**How it showed.** After eight losses of its pool's coordinators, one `--dir` had 27 whole ledgers.

**Cause.** Each set's ledgers were moved aside, and nothing deleted them.

**Fix.** Only those of the set before are kept. The `outdated-*` folders that 0.5.0 left are not touched.

**Test.** `test_a_machine_keeps_only_the_ledgers_of_the_set_before`, in `tests/launcher/test_pool_sets.py`. It was written after the fix.
