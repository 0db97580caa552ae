# A kill as a checkpoint began cost a needless replay

**Found by** a test on real processes, once. No release had it.

**How it showed.** A new worker lacked the [carried data that its donor should give](../donors.md). The probation saw that, so the job went back, with the right values.

**Cause.** A snapshot that was asked for a checkpoint left that data out. But whoever waits for the state takes the first snapshot of that step, be it the next view or a follower.
Once the simulator refused any copy without the data, 6 seeds of 1,200 failed.

| Option | Outcome |
| --- | --- |
| Ask again for a follower, if the snapshot under way is a checkpoint's | Built first, and removed. In at least three of those seeds, no follower took part |
| Every snapshot has the data | Chosen. All six seeds pass, and a distinction is gone |

A checkpoint makes no more searches than before: the one that gives the data replaces the one that asked whether a copy would lack any.

**Test.** `test_a_kill_just_as_a_checkpoint_begins_costs_no_replay` failed before the fix. The simulator's check stays.
