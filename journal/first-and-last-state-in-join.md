# The first state and the last state in `join`

**Problem.** [Restoring when the loop begins](restoring-when-the-loop-begins.md) left two wrong answers, each with a failing test:
[a whole number from other first weights](bugs/other-first-weights-in-a-number.md), and [an export after a skipped loop](bugs/skipped-loop-exports-first-weights.md).

[A later decision](skipping-the-loop.md) has replaced the second part, and gives forks the checkpoint of step 0.

## A worker that has built another first state

It asks its agent for the checkpoint of step 0, and loads that in `join`. The agent reads its own disk or the shared folder, or else asks the view's machines in turn
(`protocol/member/first_state.py`). A worker whose digest is the ledger's asks for nothing.

This had been turned down because step 0's checkpoint "would have to be kept for ever". That was a wrong belief: it always was. The real price is one more
copy of the first state for each machine with a new worker, in such jobs alone. It was not measured.

| Option | Why not |
| --- | --- |
| Only compare whole numbers and texts too | It refuses a program with no seed that keeps `job.first_step`, or a name with the date in it, and 0.4.0 ran those |
| Refuse every such worker if no machine has the checkpoint | No job without a seed could be forked. So there the comparison stays, now of all plain values |
| Copy the checkpoint into each fork | Forks of seeded jobs would pay too, and a fork's ledger must not offer a replay from step 0 |
| Have the leader name a machine that has it | It would search the heartbeats for each directive. The writers are the first machines, so asking in turn soon ends |

A plain value now counts as new unless the same place had it at `join`. Before, any place would do, and a small whole number is often somewhere.

## A worker with no step left

It gets the last state when the program reads `job.first_step` or `job.restarted`. If it then asks its loop for a step, or raises, the worker ends there. The job goes back to a
checkpoint, and the next worker sees the first state. The reader of source that guessed whether a loop might be skipped is gone.

**What failed.** At first every such worker got the last state in `join`, and went back only if its preamble's samples differed from the checkpoint's record. That also served a skip on a file. An independent
test found wrong answers with exit 0 within minutes: a copy of a large array with few trained rows, a JAX array, a pandas series, a sparse matrix, and `np.save` of the first weights.
A sample can show that two preambles differ, but never that they are alike.

| Option | Why not |
| --- | --- |
| Never begin a worker with no step left | A program that skips on `job.restarted` or on a file skips all the same |
| Restore at such a read with steps left too | A progress bar above `base_lr = ...` would bring the old bug back |
| Give the last state in `join`, and always go back at the loop | Every finished job would pay a replay to be run again |
| Give it in `join`, and at the loop start the worker again at the same step, with the first state | It would be exact, serve a skip on a file, and need no replay. It changes how every finished job is run again, and was not tried |

**What that costs.** A finished job that reads either attribute before its loop, as for a progress bar, is run again by a replay from the checkpoint before. A fork with no step of its own has
no such checkpoint, and exits 1. If the job carries data outside `state`, a read of `job.first_step` goes back at once, since only the loop restores that data.
