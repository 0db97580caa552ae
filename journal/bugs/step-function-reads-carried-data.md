# A new worker's step function read carried data that had begun afresh (fixed)

**Found by** an independent test on real processes. 0.4.0 has it too.

**How it showed.** A pass does `count += 1`, and the step function doubles its gradient once `count > 9`. One of three workers was killed at step 5.
The job exited 0 with a weight of 18 for 19. So it did under `balance`.

**Cause.** A new worker proves itself in its first step, when the count did not act yet. Later its contributions differ, but all ranks add the same
wrong sum, so their states agree.

**Fix.** Each search asks whether the step function can reach a part that a pass has changed. If so, a new worker or machine sends the job back to a
checkpoint, as a copy after `join` already did, and `balance` covers for nobody. The job says so, and says that `state` avoids the cost.

| Option | Outcome |
| --- | --- |
| Go back for any carried data | Not built. A list of losses would cost each fault a replay |
| Give the new worker its donor's data | Not built. It is wrong for a rank's own |
| Go back for all that the step function reaches | Chosen, less what had changed before the first pass. That is the function's own cache or rows, on which its results may not depend |

**What is left,** by reasoning. A fault can come between the data's first change and the next search. And the walk does not follow a library's
callbacks, or a name that is computed.

**Tests.** The three with `step_function` in their names, in `tests/interface/test_carried_data.py`.
