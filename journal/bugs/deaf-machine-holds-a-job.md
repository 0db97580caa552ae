# A machine that called the leader and heard nothing held the job for good

**Found by** the simulator's scenario `lasting`. Real processes show it [behind a wrong MTU](machine-behind-a-wrong-mtu-holds-a-pool.md), where this fix was not enough.

**How it showed.** In 5 of 12 seeds, a roll call or a checkpoint waited for that machine until the scenario's limit of 300 s.

**Cause.** Only silence made a machine count as lost.

**Fix.** Once an agent has missed every reply for ten time-outs' worth of heartbeats, these count for nothing, and so it is lost. The leader still answers them, and takes it back when it has heard one. All 12 seeds pass.

That is [two time-outs now](seat-host-behind-a-wrong-mtu-holds-a-job.md).

**Test.** `test_a_pool_goes_on_without_a_machine_that_calls_and_hears_nothing`. The scenario has its fault "deaf" again.

**Cost.** A look-up for each heartbeat.
