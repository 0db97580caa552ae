# Any new view restarted every worker until the first checkpoint was recorded

**Found by** an independent test of suspected bugs in the core.

**How it showed.** The leader was killed while step 0's checkpoint was being written to a slow disk. Both workers were
restarted, and both slots computed again.

**Cause.** The leader took no live state until the ledger had an initial one, since each process may build another.

**Fix.** That condition is deleted. It guarded nothing: a view that takes rank 0's fresh state replaces every worker that has an
older one, and a machine answers a roll call only from within the latest view. So all live states of step 0 are one state.
The new view writes the checkpoint again, and no step is committed before that.

**Tests.** `test_a_new_leader_keeps_the_workers_while_the_first_checkpoint_is_written`. In three of ten simulated jobs
each process draws its own initial state, and the referee compares the checkpoint with what step 0 ran on.

**Cost.** None.
