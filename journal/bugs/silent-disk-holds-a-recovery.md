# One machine that could not list its checkpoints held a recovery for good

**Found by** reading [the waits](../waits.md).

**How it showed.** All workers were lost, and no machine knew of a checkpoint. `plan_recovery` would not replay from step 0 while one machine could not tell what its disk held, though a machine that was gone would have been given up after a time-out.

**The fix.** After ten time-outs that machine is left out until the next commit, if the job can do without it. The replay ends as soon as it offers a later checkpoint. If the shared folder hangs, every machine says so, none can be spared, and the job waits as before.

**Tests.** `tests/simulation/test_limit_stories.py` and `tests/faults/test_limits.py`.
