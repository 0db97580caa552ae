# What a metrics callback collected lacked steps

**Found by** an independent test of carried data.

**How it showed.** After a stop and a resume, a dict that the callback filled lacked two steps.

**Cause.** The restore took the dict back, and not the count of delivered rows.

**Fix.** A checkpoint records that count. Once the callback is seen to change something that it can reach, in a program with carried data, a restore takes the count back too. Such a callback gets some steps again after a clean stop. It is watched as a pass is, so a change that this watch misses is still lost. The first version took the count from the last commit, which gave a list one step twice.

**Test.** `tests/postmortem/test_whole_checkpoints.py`, and the reproduction.
