# A fork stops a correct program that notes `job.first_step`

**Open.** It was found by following up two tests that had been made to promise less. Both cases pass at efea05b5.

**How it shows.** The program has `start = job.first_step` between `join` and its loop.

| The fork | Exit | Cause |
| --- | --- | --- |
| Has first weights with no seed | 2, naming `start` | A fork lacks the checkpoint of step 0, so every plain value of that code is compared with the parent's |
| Has no step left | 1 | The read loads the last state, so the loop must go back a step, and a fork cannot replay its parent's |

Neither gives a wrong result. Letting a fork keep its parent's checkpoint of step 0 should mend the first, and was not tried.

**Test.** `tests/interface/test_first_step_in_forks.py`.
