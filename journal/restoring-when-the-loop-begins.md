# Restoring when the loop begins

**Problem.** `join` returned with the restored state, so `base = optimizer.param_groups[0]["lr"]` below it was another number in a resumed run. A reader of
source and a search for copies (426 lines) saved such values with the checkpoint. An independent test then found seven more forms that they missed
([the bug](bugs/copy-after-join-is-restored-state.md)). No reader can follow all of Python.

**Decision.** The *preamble*, which is the code between `join` and the first `next` of the loop, sees the job's first state in every run. The snapshot
still arrives in `join`, and is loaded at that `next`. The preamble then computes what it always did, whatever its form. What it copies is in no checkpoint,
costs a fault no replay, and no longer turns covering off. No byte more travels.

The restore is at the first `next`, and not at the call that makes the loop, since a program may read the state between the two. `train(shard=True)`
replaces the optimizer's `state`, so it now does that after the restore, and its refusals come with the first step.

[A later decision](first-and-last-state-in-join.md) has changed what follows for workers with another first state, or with no step left.

## Ranks that build different first states

At step 0 all ranks get rank 0's state in `join`, as before, so no digest changes. A later worker has only the one that it built. The ledger has the digest
of step 0's, so the worker knows whether the two are equal. If they are, nothing more is checked. These were the ways for the other case. Only the last was built.

| Option | Why not |
| --- | --- |
| Send the first state too | It is the only way that is always right. But step 0's checkpoint would have to be kept for ever and in every fork, and a newcomer would fetch 3 GiB more, nearly always for a preamble that never reads them |
| Keep the first state in every snapshot | Blocks would spare the disk and the network, but each worker would hold a second copy |
| Show every rank its own state, also at step 0 | A reference model would silently differ by rank in runs that are right today |
| Seed the global generators before the script | It misses `manual_seed(seed + rank)`, which is common |
| Fill the arrays with NaN, and look for NaN later | A comparison swallows it, so a pruning mask would be wrong with no error |
| Save the preamble's values, and restore them for such a worker | It would overwrite what comes from the first step or the size, and put a teacher into every checkpoint |
| Compare the preamble's values, and refuse by name | Chosen |

`state/outside/preamble.py` samples the program's arrays and floats at `join` and at the loop. Checkpoints hold eight bytes for each that is new, and its name. A worker that
built another first state compares its own with those, or in its proof with the witness's. A failed proof leads to the checkpoint, where each rank has its own record.

**What that costs.** Before, an unseeded model that was copied after `join` resumed, from the saved copy. Now it is refused until the program builds rank 0's first
weights again. A program with no seed is also refused if its preamble draws an array, or keeps a float from `job.first_step` that the loop reads and never changes. `--recover lossy` goes on.

**What it does not see.** With first weights that differ, a whole number or a text that was computed from them, or a change outside an array's 16 sampled runs. Comparing whole numbers would
refuse every unseeded program that keeps `job.first_step` or the rank. The replay and the proof still stop a job in whose steps such a value acts at once.

## A program with no loop

It would export or evaluate the first weights. Restoring as the `with` ends would serve code after the block, but nothing tells that from an export inside it.
So a worker that has a snapshot past step 0 and never asks for a step is refused, and pointed to `load_state`. Restoring in `join` for a finished job alone was
dropped, since the code after the loop may use the preamble's values.

## What had to stay

A wrong guess was that the reader of source could go altogether. It also found that `i` in `job.first_step + i` counts this process's passes, and must not be
restored. `relative.py` keeps only that.

## A worker that begins after the last step

`while state["done"] < 20: next(steps)` now sees the first state, asks for a step that is not there, and fails. `range(job.first_step, 20)` never asks, and so is never
restored. Both are correct programs, and a kill in the last pass is enough. Such a worker now reports a failed pass, so the job goes back to a checkpoint and it runs the last step itself.
That costs a replay and prints a traceback, and in the second form the code inside the `with` has run once on the first state. A `for` over the steps pays nothing.
