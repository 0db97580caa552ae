# A pool above its least stands still when it loses a rank that has its own list

**Open.**

**Found by** an independent test of the known limits.

**How it shows.** Each rank of a pool of 2 to 3 appends its own values to a list. One machine is lost, and the other two wait until a third comes. `status` names the list.

**Cause.** A job never takes a size that would lose a [keeper's](../keepers.md) data.

No fix was built. These ways were weighed:

| Way | Why not |
| --- | --- |
| Go on, and keep the data for the rank's return | If no machine comes, the wait only moves to the job's end, or the data is lost there. Checkpoints would also have to carry the data of ranks that the job lacks |
| Halt after a time | A machine that comes an hour later now lets the pool end rightly. After a halt it would need `samestep resume` |
| Refuse the program in its first steps | It stops programs that end rightly today, and misses a list that begins later |
| Run the lost rank as a further worker of another machine | This gives the right result. But a machine's number of workers is fixed for its agent's life, and it may lack the memory or the GPU |

`--recover lossy` lets such a pool go on without that rank's data.
