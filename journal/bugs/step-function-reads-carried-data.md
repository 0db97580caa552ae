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

**What was left.** A fault can come between the data's first change and the next search. A count that first changed at step 68, with a kill at 69, gave 106.5 for 107.
Putting the finding into the proof was tried, and failed: the witness had ended its step, with no search, before the fault was known. The leader would have to go back when it first
hears of such data, if a worker began after the search before that. By reasoning, the walk also misses a library's callbacks, and a name that is computed.

**Tests.** The three with `step_function` in their names, in `tests/interface/test_carried_data.py`.

## The second fix

The donor searches as it copies its state, and says whether the copy is enough. If it is not, its agent gives it to no new worker, machine or follower, and the job goes back to a
checkpoint, as after a failed pass. So no step is computed without the data, and no search has to come in time. The count of step 68 now gives 107. One that acts
at once gives 131: `test_a_worker_that_is_replaced_between_two_searches_has_the_data`.

Going back when the leader first hears of the data was dropped unbuilt, since steps may have been committed with wrong bits by then. A first version withheld every
copy, and looped for ever: a small job's checkpoint is such a copy too.

**Limits.** [The donor may lack the change](donor-lacks-the-change.md). Reach is judged by names, so a meter that the step function can reach costs each new worker a replay,
whether or not it acts. [A watch on each pass](../watching-the-pass.md) came later, and turned covering on again.
