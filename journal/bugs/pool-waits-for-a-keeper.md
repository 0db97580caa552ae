# A pool above its least stands still when it loses a rank that has its own list

**Open.**

**Found by** an independent test of the known limits.

**How it shows.** Each rank of a pool of 2 to 3 appends its own values to a list. One machine is lost, and the other two wait until a third comes. `status` names the list.

**Cause.** A job never takes a size that would lose a [keeper's](../keepers.md) data.

**An attempt that failed.** With 080756ff the pool waited for as long as its steps had taken, and then replayed from step 0 on the ranks that it had. The case held.
But an independent test lost all 60 predictions that a named evaluation had collected, since a replay gets the stored sums. And a rebuild during the export left a lost rank's file beside the new ones, with 160 rows for 120 records.
Both exited 0, which is worse than the wait, so the fix was taken back.

**Test.** `tests/open/test_waiting_pool.py` is expected to fail.

These other ways were weighed:

| Way | Why not |
| --- | --- |
| Go on, and keep the data for the rank's return | If no machine comes, the wait only moves to the job's end, or the data is lost there. Checkpoints would also have to carry the data of ranks that the job lacks |
| Halt after a time | A machine that comes an hour later now lets the pool end rightly. After a halt it would need `samestep resume` |
| Refuse the program in its first steps | It stops programs that end rightly today, and misses a list that begins later |
| Run the lost rank as a further worker of another machine | This gives the right result. But a machine's number of workers is fixed for its agent's life, and it may lack the memory or the GPU |

`--recover lossy` lets such a pool go on without that rank's data.
