# A pool above its least stood still when it lost a rank that had its own list

**Found by** an independent test of the known limits.

**How it showed.** Each rank of a pool of 2 to 3 appended its own values to a list. One machine was lost, and the other two waited until a third came.

**Cause.** A job never takes a size that would lose a [keeper's](../keepers.md) data, and that wait had no end.

**Fix.** The pool waits as long as its steps have taken, and at least six machine time-outs. It then replays from its first step on the machines that it has, as `--recover origin` would.
Each rank so gets the data of a job that always had that size. The view says that it `rebuilds`, so a later fault restores none of the old checkpoints on fewer ranks.
Until the replay has ended, they still serve a pool that gets its size back.

**Test.** `test_a_pool_that_stays_too_small_rebuilds_the_rows_even_through_a_second_fault`, in `tests/faults/test_lost_keepers.py`. It fails if the old checkpoints are allowed.
Single runs also kept every row with notice, `balance`, `state=None`, and a stop, a crash or a returning machine during the replay.

**Cost.** The wait and the replay each take about as long as the job has run. Views have one more field.

**What still waits.** A job whose program was edited after its first step, since it may not give the first steps' bits. A fork that began with such data, which only its parent's steps could rebuild. A pool that has lost its first checkpoint.

| Other way | Why not |
| --- | --- |
| Go on, and keep the data for the rank's return | If no machine comes, the wait only moves to the job's end, or the data is lost there |
| Halt after a time | A machine that came later would need `samestep resume` |
| Refuse the program in its first steps | It stops programs that can end rightly, and misses a list that begins later |
| Run the lost rank as a further worker of another machine | A machine's number of workers is fixed for its agent's life, and it may lack the memory or the GPU |
