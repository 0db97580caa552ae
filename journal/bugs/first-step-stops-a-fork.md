# A fork stopped a correct program that notes `job.first_step` (fixed in part)

**Found by** following up two tests that had been made to promise less. Both cases pass at efea05b5.

**How it shows.** The program has `start = job.first_step` between `join` and its loop.

| The fork | Exit | Cause |
| --- | --- | --- |
| Has first weights with no seed | 2, naming `start` | A fork lacks the checkpoint of step 0, so every plain value of that code is compared with the parent's |
| Has no step left | 1 | The read loads the last state, so the loop must go back a step, and a fork cannot replay its parent's |

**Fix.** A fork [keeps its parent's checkpoint of step 0](../skipping-the-loop.md), and the read no longer loads anything. A fork that an earlier release made still lacks that checkpoint.

**What is left.** A fork with no step left exits 1 if the program skips its loop and carries data. Only the loop restores that, and the fork has no step to go back to. It is an expected failure.

**An attempt that failed.** The state and the carried data were restored in place, where the skip is seen. The code below the guard was then right.
But `if job.first_step >= 12: print(...)` above it had the first weights and an empty list, and the fork exited 0. So it was not kept, and the error now says not to skip the loop.

**Test.** `tests/interface/test_first_step_in_forks.py`.

Showing such a fork `job.first_step - 1` would lead it to its loop. That was not built: the loop has no step to give, so whatever the program counts from that number would be wrong.
