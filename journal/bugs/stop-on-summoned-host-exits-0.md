# `stop` exited 0 on a host that was once summoned for a seat, and the job went on

**Found by** an independent test of the core, in a random run.

**How it showed.** A paused host woke before its seat had moved. On the host that was to get it, `stop` and `status` then said "interrupted, step 0".

**Cause.** The summons left a ledger there, and no note of the job's coordinators.

**Fix.** A summoned host notes them at once, like one that has lost its seat. A launch that finds an empty ledger on a host with no seat marks it as left behind.

**Test.** `test_a_host_that_was_summoned_in_vain_speaks_for_the_running_job`.

**Cost.** None.
