# A notice during an outage of the store stopped a pool until the store was back

**Found by** an independent test of pools.

**How it showed.** A pool at its least had SIGTERM on one machine while the store answered 503. Two more machines came, and no step passed. The same loss without notice cost nothing.

**Cause.** The notice asked for a save, as for a stop, and only a finished save took that back.

**Fix.** `departures.calls_off_save` works the need out anew at each roll call, and in a view once the save has taken a deadline. If the pool has enough machines without the leavers, and
those that stay have the state, it goes on.

**Test.** `test_a_save_for_a_notice_ends_with_its_need`, with a store that fails or hangs, and a leaver that has gone or stays.

**Cost.** A slow save may be dropped when machines come. That checkpoint is then due again at once.
