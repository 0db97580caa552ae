# The lead did not move to the one coordinator that reached a machine

**Found by** an independent test of [the fix for a wrong MTU](machine-behind-a-wrong-mtu-holds-a-pool.md), which caused it. No release has it.

**How it showed.** A needed machine heard no coordinator for 24 s, and then one follower. No step came in 120 s.

**Cause.** Once the job lacked machines, both followers were overdue at once. Neither won, and the old leader was elected again.

**Fix.** A follower that has held back still waits for its turn. The finder proposed that, and another independent test found no regression.

**Cost.** The job went on after 16 and 38 s, where 0.5.0 took 14 s.

**Test.** `test_the_lead_still_moves_to_the_one_that_reaches_a_needed_machine`, in the simulator, of whose eight cases four failed before.

**A lead.** Before this fix, one run with a limit of 1,000 bytes on the leader's own host stalled for the checker's whole 80 s. It was not traced.
