# Carried data is saved, and no longer refused

This replaces most of `carried-data.md`. `shadow-worker.md` has the design that it was compared with.

## The problem

A job that had run for a minute would not resume if its loop carried anything outside `state`. That stopped 13 of the 43
correct programs in `tests/programs`, for a list of losses or a running mean, and taught users `--recover lossy`. Each false
find was a bug, so the search grew rules for timers, caches and printing, and those had bugs of their own.

## The options

| Option | Outcome |
| --- | --- |
| More rules for harmless data | A list of losses that is saved after the loop is not harmless. No rule can excuse it |
| A shadow worker in place of the search | It changed the files of 5 of 13 correct programs. It only detects, so the losses would still be lost |
| Pickle the variables | Loading runs code. It also makes new objects, while closures and libraries hold the old ones, and it undoes an edited setting. Not built |
| **Save what has changed since the loop began, and make the same changes** | Chosen. A needless find costs only bytes |

`carried-data.md` had rejected the last because "the search samples, and cannot set a function's variables or the count in
`enumerate`". Both could be overcome, at a price. A checkpoint now compares everything, and `interpreter.py` writes into
CPython's frames and iterators. It knows Python 3.11 to 3.13. On any other, what needs it counts as data that cannot be saved.

## How it works

1. When the loop begins, `census.py` gives each object a path from a variable, and marks what each part of it holds.
2. For a checkpoint, `changes.py` encodes the parts that differ, as MessagePack. The file holds each rank's bytes, and equal ones once.
3. A resumed program builds its objects by itself. `restoring.py` follows the same paths, and sets those parts in place.
   It imports nothing, and calls no class that the file names.

Settings that the loop never changed keep the new launch's values. Values that were read from the state after `join` never
change either, and need [a search of their own](bugs/copy-after-join-is-restored-state.md).

## What it gains

`tests/programs` now requires each program to resume from the checkpoint of step 10, to the unbroken run's bits. Those
that carry data must also print and write the same text.

`experiments/carried_programs.py` has three more scripts, with real TensorBoard. "The same" covers the weights, the carried data and the curve.

| Script | Resumed | Resumed on 1, 3 and 1 workers | One of 3 workers killed |
| --- | --- | --- | --- |
| A running mean for TensorBoard, and losses that are saved after the loop | The same | The same | The same |
| A patience counter that cuts the rate | The same | The same | Exit 4, which names `best` and `misses` |
| A reference model and an average, both made after `join` | The same | The same | The same |

The last row failed twice, after the unit tests had passed. The guard took the reference's restore for training, and stopped
the resume. And a replaced worker computed with a copy of the live model. Its proof failed as planned, but a trial is held to
the results that include that worker's, so the job exited 4. A job that has copied arrays after `join` now goes back to a checkpoint
for any new worker. That is not done for numbers, since `vocab = model.config.vocab_size` would cost each fault a replay.

## What it costs

From `experiments/carried_costs.py`: CPU time of one worker, the range of three runs on a busy machine.

| Program | In `join` | As the loop begins | Each checkpoint |
| --- | --- | --- | --- |
| GPT-2's 164 modules with AdamW | 122 to 154 ms | 143 to 167 ms | 94 to 310 ms |
| And 120,000 losses, which take 1.1 MB | 115 to 125 ms | 151 to 175 ms | 96 to 107 ms |
| And 500,000 records in dicts | 118 to 137 ms | 2.5 to 2.6 s | 2.0 to 2.5 s |

A corpus in Python objects is thus read at each checkpoint, unless it lies behind `samestep_scratch`. The code grew too:
the three rules had 484 lines, and the change that replaced them added 4,120 and removed 1,413, with its tests.

## What is left

- **A worker that is replaced while others live begins its data afresh.** Going back to a checkpoint would be exact, but then a
  list of losses would cost every fault a replay. So that is done only for [data that the step function reads](bugs/step-function-reads-carried-data.md). At the next restore, that rank gets what the others agree on. Data that only it
  had stays partial, and the log says so. Refusing that would stop a correct program that keeps a rank's own rows or cache.
- **The minute still decides one thing.** With data that cannot be saved, or that an earlier release did not save, a shorter job
  replays from step 0 and a longer one is refused. Without that, stored runs that resume today with no option would be refused.
- **One rule for clocks remains,** in `clocks.py`. A monotonic reading from another boot could put a deadline days off, so it is not restored.
- **The self-test is skipped** once data has been restored, since the rank that it restarts would lose that data.
- [Data that no search sees](bugs/unseen-data-lost-at-resume.md).
