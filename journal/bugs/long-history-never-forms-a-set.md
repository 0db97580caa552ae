# A pool with a long history never got new coordinators

**Found by** an independent test of pools.

**How it showed.** Three machines claimed 11 sets in 108 s, and formed none.

**Cause.** Copying the history took over three time-outs, so each machine took the one that was copying for dead.

**Fix.** The patience doubles with each claim since the last set that formed. All machines read that number from the folder. A timer that renewed the claim would let a hung copy hold the pool.

**Test.** `test_each_set_that_is_cut_short_gives_the_next_twice_the_time`, in `tests/launcher/test_pool_sets.py`. It was written after the fix.

**Cost.** A few copies are still cut short. If several machines in a row die while they copy, the next waits longer.
