# A pool above its least stands still when it loses a rank that has its own list

**The wait now has a limit.** The pool still cannot go on without that rank.

**Found by** an independent test of the known limits.

**How it shows.** Each rank of a pool of 2 to 3 appends its own values to a list. One machine is lost, and the other two wait until a third comes. `status` names the list.

**Cause.** A job never takes a size that would lose a [keeper's](../keepers.md) data.

**An attempt that failed.** With 080756ff the pool waited for as long as its steps had taken, and then replayed from step 0 on the ranks that it had. The case held.
But an independent test lost all 60 predictions that a named evaluation had collected, since a replay gets the stored sums. And a rebuild during the export left a lost rank's file beside the new ones, with 160 rows for 120 records.
Both exited 0, which is worse than the wait, so the fix was taken back.

**Fix.** The pool waits for as long as its steps have taken, up to an hour, and at least ten `--machine-timeout`s (`leader/lost_keeper.py`). More workers, or a new leader, begin that anew.
It then exits 2 and names the data. So a young job tells its user within minutes, and a long one gives a new machine time to come.

**Test.** `test_a_pool_halts_if_no_machine_comes_and_resumes_with_the_data`. The expected failure `test_a_pool_that_has_its_least_goes_on_without_a_keeper` wants the pool to go on.

**Cost.** A machine that comes later than that used to let the pool go on by itself. It now needs `samestep resume`.

These other ways were weighed:

| Way | Why not |
| --- | --- |
| Go on, and keep the data for the rank's return | If no machine comes, the wait only moves to the job's end, or the data is lost there. Checkpoints would also have to carry the data of ranks that the job lacks |
| Refuse the program in its first steps | It stops programs that end rightly today, and misses a list that begins later |
| Run the lost rank as a further worker of another machine | This gives the right result. But a machine's number of workers is fixed for its agent's life, and it may lack the memory or the GPU |

`--recover lossy` lets such a pool go on without that rank's data.
