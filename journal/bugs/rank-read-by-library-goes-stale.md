# Nobody exports after a shrink if only a library has read the rank

**Found by** listing what the fix of [`kept-rank-stale-after-shrink`](kept-rank-stale-after-shrink.md) had left.

**How it shows.** A program keeps `IS_MAIN = ranks.is_main()`, from an installed package. The first of three machines is drained, and the job exits 0 with no export.

**Cause.** `first_rank.py` counted only reads by the program's own code, so the new rank 0 was not started again.

**Fix.** A library's read of `RANK` by name, or of `job.rank`, counts too. So does a rank that the program takes from a Trainer, its arguments or its `Accelerator`, as by `args.should_save`.
The Trainer's own reads do not, since it is told of each new rank.

**Tests.** `test_a_rank_that_was_read_before_the_loop_follows_a_shrink`, `tests/worker/test_first_rank.py` and `tests/trainer/test_trainer_ranks.py`. The last shows only that the read is noted.

**Cost.** More programs pay one start of a worker when rank 0 changes, and so can meet [the refusal that this can bring](drain-of-rank-0-restarts-a-keeper.md). [One way to read it](rank-read-by-library-goes-stale-rest.md) was left, and its fix deleted this watcher with its tests.
