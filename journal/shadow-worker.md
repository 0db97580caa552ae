# A checkpoint is tested by `samestep check`, and not by a shadow in every job

## The problem

A search of the program can only predict whether a checkpoint is enough. It misses what C code holds, and finds data that has
no effect. A *shadow* would test it instead: at each checkpoint, a new process starts the script from that file, and must match the job's digests.

## A shadow beside a live job

`experiments/shadow_worker.py` runs five steps from each of two checkpoints, in the live job's folder, and compares the files with
those of a job that ran alone. It is a rerun beside the job, and not a member of it. It ran on 13 of the programs in `tests/programs`,
most of them chosen because they write files, so the counts below overstate the share of all 43.

| Program | As an extra rank | As rank 0, which is how a script that tests no rank sees any shadow |
| --- | --- | --- |
| `collects_rows` | Adds a table | Spoils the table |
| `csv_logger` | Adds two logs | Spoils three files, and adds one |
| `output_folder` | Adds four files | Adds four files |
| `own_checkpoints` | No harm | Spoils four saved models |
| `sqlite_tracker` | Adds a database | Spoils the database |
| `rank_shards`, whose data depend on the world size | Blames it | Blames it |
| The other seven | No harm | No harm |

The blame of `rank_shards` may come from the experiment, whose reruns have another world size.

One shadow of one worker took 2.5 to 2.7 CPU s with NumPy and 7.7 s with torch, against 3.1 to 3.6 s and 12.2 s for the whole job.
These steps are tiny, so that is the cost of a start. In a real job it needs one more worker all the time, and room for one more state.

So it lost as a default. It spoils files in a run without faults, and what it finds is still lost.
[Saving the data](saving-carried-data.md) does neither.

## The same test before a run

`samestep check` restores checkpoints in a short job of its own, whose side effects the user expects. Its checkpoints lie an odd number of
steps apart, so that they do not fall in step with what programs do every 5 or 10 steps. `experiments/check_trials.py` gave it 15 mistaken programs:

| Outcome | Programs |
| --- | --- |
| Exit 4, in 5 to 15 s | A descriptor's offset, C's `rand`, a file that C reads and the loop rewrites, an unseeded generator, and a use of `step.replayed` or of the world size |
| Passes, since a restore now gives the same bits | A `StringIO`, a queue, a read after `join`, a range's index, a range's length, a first object, `enumerate` |
| Passes wrongly | A file that a person edits later, and an offset that first acts at step 50 |

A pass took 14 to 21 s, with three checks at a time on four busy cores. It also ran on 10 of the correct programs, and passed them all.
