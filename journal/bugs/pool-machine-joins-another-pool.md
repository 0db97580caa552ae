# A pool's machine joined another pool

**Found by** an independent test of pools.

**How it showed.** It got ranks in the pool that now had its last coordinators' address.

**Cause.** It believed whoever answered there.

**Fix.** The set's random name goes with each first message, and another set gives no answer. A copy of a running pool's folder has that name too, and is not told apart.

**Test.** `test_a_pool_goes_on_though_another_has_the_address_of_its_last_set`.
