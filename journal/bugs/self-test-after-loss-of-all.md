# A pool ran the self-test each time that it had lost every machine

**Found by** the logs of [the bad hour](../churn.md). It cost a worker's start and a second try at a step.

**Fix.** The self-test puts a new worker beside older ones, as a newcomer does. So a pool skips it if its last ten views show a machine that came to live workers and proved itself.
It still runs in a pool that has taken no machine in, in a run that has committed nothing, and where one launcher starts all the agents, since the program may then have changed.

**Why not in every pool.** It is the only check for a variable outside `state` that a resume resets on all ranks alike.

**Cost.** The newcomer came some steps earlier, and repeated one slot. A variable that only begins to matter after that is missed until the next machine comes.

**Test.** `test_a_pool_that_has_taken_a_machine_in_needs_no_self_test`.
