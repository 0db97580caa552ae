# Nobody exports after a shrink if only a library has read the rank

Open. **Found by** listing what the fix of [`kept-rank-stale-after-shrink`](kept-rank-stale-after-shrink.md) had left.

**How it shows.** A program keeps `IS_MAIN = ranks.is_main()`, from an installed package. The first of three machines is drained, and the job exits 0 with no export.

**Cause.** `first_rank.py` counts only reads by the program's own code, so the new rank 0 is not started again.

**Why it is open.** No fix was tried. To count every read would give more jobs [the refusal that a new start can bring](drain-of-rank-0-restarts-a-keeper.md).

**Test.** An expected failure in `tests/open/test_shrinks.py`. It passes if the program reads `RANK` itself.
