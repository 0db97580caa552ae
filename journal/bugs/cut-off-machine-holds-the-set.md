# One machine that was cut off kept a whole pool idle

**Found by** an independent test of pools.

**How it showed.** It had two seats and reached the folder, but no other machine. Three sound machines made no step.

**Cause.** A set counted as alive while it had a leader, even with too few machines to train.

**Fix.** The set's file says when it has too few. A machine that has called such a set in vain for three time-outs forms the next. A set that can train is still never deposed.

**Test.** `test_a_set_with_too_few_machines_gives_way_to_those_that_cannot_reach_it`, in `tests/faults/test_pool_folders.py`. It failed before the fix.

**Cost.** A pool that is deposed replays from its checkpoint. As first built, [one machine was enough for that](cut-off-machine-deposes-sound-pool.md).
