# A shutdown during the program's start failed a pool

**Found by** an independent test of pools.

**How it showed.** One machine got SIGTERM before `join`. Its handler exited 143, and the whole pool failed.

**Cause.** The leader halted for any member's failure, even if that member had notice.

**Fix.** In a pool, the failure of a machine that has notice, and whose workers have not joined, is a departure.

**Test.** `test_a_handler_that_exits_before_join_costs_only_its_machine` in `tests/faults/test_pool_exports.py`.

**Cost.** None. A real error shows again on a machine that stays.
