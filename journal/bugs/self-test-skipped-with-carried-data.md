# A list of losses turned the self-test off (open)

**Found by** an independent test of carried data.

**How it showed.** A program that drew from libc's `rand` exited 4 at its resume. With `losses.append(...)` it exited 0, with 856 for 741.

**Cause.** The restarted worker got a copy of the live state, which has no carried data. So such a job had no self-test.

**An attempt, 7700854d.** It saves the step first. The next view begins from that checkpoint, and keeps the workers that are already there. So only the restarted one reads it, and gets its own data back.
Such a job goes back to a checkpoint at the loss of any keeper, so only a resume by new agents has the test.

**Why it was taken back.** It mended the case. But if the job had named data as unsaved, the restarted rank could not get that back, and a correct job exited 2. Three tests of `tests/promises/test_short_jobs.py` showed it.
A next attempt must leave the test out for such a job.
