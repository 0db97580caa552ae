# Nobody exported after a job outside a pool had lost rank 0's machine

**Found by** following up [the same bug in pools](nobody-exports-after-rank-0-is-swapped.md), which an independent test had found.

**How it showed.** A program kept `IS_MAIN = os.environ["RANK"] == "0"`. Under `--min-machines`, the first of three machines died. The job exited 0 with no export.

**Cause.** Only a pool started a worker again that had read its rank and then became rank 0.

**Fix.** Every job does. If that worker would be the last with the state after a notice, the job saves first.

**Test.** `test_a_rank_that_was_read_before_the_loop_follows_a_shrink` in `tests/launcher/test_lost_work.py`.

**Cost.** For a program whose own code reads its rank before the loop, such a shrink costs one more start of a worker. In the test, which leaves two workers, the job then replayed from its checkpoint.
[A library's read](rank-read-by-library-goes-stale.md) now counts too. A kept rank other than 0 says only that it is not 0.

**A further cost,** which CI showed: under `balance`, the new rank 0's whole machine has no slots while that worker starts.
