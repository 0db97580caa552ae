# A pool finished with no export after rank 0 had left

**Found by** an independent test of pools.

**How it showed.** A program kept `IS_MAIN = os.environ["RANK"] == "0"`. After rank 0's machine had left, no worker had it, and the job exited 0.

**Cause.** A worker that had the state could become rank 0 without being started again.

**Fix.** A worker tells its agent whether the program's own code read `RANK` before `join`. In a pool, such a worker is started again when it becomes rank 0 or ceases to be. Giving rank 0 to the newcomer would not do, since a pool also shrinks.

**Test.** `test_a_program_that_has_read_its_rank_at_the_start` in `tests/faults/test_pool_exports.py`.

**Cost.** For such a program, the change of rank 0 costs what a killed worker does, and may cut a pass short. [Other jobs](kept-rank-stale-after-shrink.md) now do the same.

In one run of `test_a_machine_starts_the_program_once_and_holds_up_no_other`, two such changes in a row left one worker with the state, and the job replayed from its checkpoint.
That test's program read `RANK` only for its traps. It now does so through `os.environb`, which is not watched, so the test speaks only of programs that keep no rank.
