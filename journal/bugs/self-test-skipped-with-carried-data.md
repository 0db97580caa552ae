# A list of losses turned the self-test off

**Found by** an independent test of carried data.

**How it showed.** A program that drew from libc's `rand` exited 4 at its resume. With `losses.append(...)` it exited 0, with 856 for 741.

**Cause.** The restarted worker got a copy of the live state, which has no carried data. So such a job had no self-test.

**Fix.** It saves the step first. The next view begins from that checkpoint, and keeps the workers that are already there. So only the restarted one reads it, and gets its own data back.
Such a job goes back to a checkpoint at the loss of any keeper, so only a resume by new agents has the test.

**Test.** `tests/interface/test_self_test_with_data.py`.

**Cost.** One checkpoint that a step waits for, and one worker's start, at each resume on several workers.

**What is left.** A job under `--recover lossy` has no such test. After an edit it comes [one step later](no-self-test-after-an-edit.md).

**A failed attempt** also tested jobs with unsaved data. The restarted rank could not get that back, so correct jobs exited 2. They are now left out.
