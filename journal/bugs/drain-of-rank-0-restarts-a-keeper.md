# Draining rank 0's machine of three ended a job with exit 2

**Found by** an independent test of [the fix for a stale rank](kept-rank-stale-after-shrink.md), which caused it.

**How it showed.** A long job had data that no checkpoint holds, and `if job.rank == 0: print(...)` before its loop.

**Cause.** The new rank 0 was started again. That left one worker with the state, and the replay that must match it lacked the data.

**A fix that is gone.** A read did not count if it only entered a `print`. Now [every program counts as having read its rank](../assuming-a-read.md).

**Fix for a drain.** The ranks compare their states before the machine leaves, so no replay is owed. The new rank 0 begins that data afresh, as any restarted worker does that is no keeper.

**What is left.** After a kill, such a job exits 2, and names `--recover origin`. Without the new start it could finish with no export, so that stays.
`tests/open/test_shrinks.py` has an expected failure for it.

One kill does the same to any long job of two workers that has such data, whether or not it read its rank.

**An attempt that failed.** With the refusal taken out, the replay beside the survivor matched, and the job exited 0. But the new rank 0 ended with a count of 398 from its generator, where the survivor had 400.
Rank 0 is the one that exports, so the refusal stays. Only `--recover origin` gives it that data.
