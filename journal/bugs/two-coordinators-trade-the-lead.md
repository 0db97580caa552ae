# Two coordinators took the lead from each other for ever

**Found by** an independent test of the cluster under load and faults.

**How it showed.** Each of two coordinators missed one machine, and the third heard both. The leaders were 1, 2, 1, 2, and nothing was committed.

**Cause.** Each coordinator had a fixed wait before a takeover, so the third always lost the race.

**Fix.** The wait is counted from the leader, round the ring of addresses, so the lead cannot pass a coordinator that hears everyone. One that does not hear the leader, but has a majority, may now take over too.

**An attempt that failed.** At first that last kind judged by its own ledger whether a calling agent was a member. Its ledger is behind, so it deposed sound leaders for a machine that had long been replaced: seeds 2081 and 2782 of the simulator's `links`. It now acts only if the leader says that it lacks machines. Counting its wait from then failed too, in a run with 8 machines: a new leader knows that only after a time-out, so this coordinator lost its turn. The wait is counted from the agent's first call.

**Test.** `test_the_lead_comes_to_the_coordinator_that_hears_every_machine`, `tests/protocol/test_takeover.py`, and the simulator's `links`.

**Cost.** Up to one takeover for each coordinator on the way.
