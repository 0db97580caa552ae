# A sharded pool that grew during its replay retried its first new step

**Found by** [the bad hour](../churn.md), in seed 201.

**How it showed.** A view ended with "a restored worker has no witness". No bit changed.

**Cause.** A machine that enters has no slots in its view's first step, and a replayed step has no witness. So one that entered at the last replayed step proved nothing, though the leader took that step's comparison of states for its proof.

**Fix.** In such a view the first new step gets a witness too.

**Test.** `test_machines_that_enter_near_the_end_of_a_replay_cost_no_retry`, on the simulator. Seed 201 was not run again.

**Cost.** None was seen.
