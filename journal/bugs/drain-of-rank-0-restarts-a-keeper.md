# Draining rank 0's machine of three ended a job with exit 2

**Found by** an independent test of [the fix for a stale rank](kept-rank-stale-after-shrink.md), which caused it.

**How it showed.** A long job had data that no checkpoint holds, and `if job.rank == 0: print(...)` before its loop.

**Cause.** The new rank 0 was started again. That left one worker with the state, and the replay that must match it lacked the data.

**Fix.** A read does not count if it only enters a `print`, or decides whether one is made.

**Test.** `tests/worker/test_first_rank.py`, and the reproduction.

**What is left.** Such a job still exits 2 if it may have kept its rank, and names `--recover origin`. Without the new start it could finish with no export, so that stays.
`tests/open/test_shrinks.py` has an expected failure for it, which passes if the rank is not read.

One kill does the same to any long job of two workers that has such data, whether or not it read its rank.

**An attempt that failed.** With the refusal taken out, the replay beside the survivor matched, and the job exited 0. But the new rank 0 ended with a count of 398 from its generator, where the survivor had 400.
Rank 0 is the one that exports, so the refusal stays. Only `--recover origin` gives it that data.
