# Slots that change at a step

**Problem.** `slots` was fixed for life, so the most workers that a job could use was chosen on its first day. A resume or a fork with another number exited 2.

**Chosen.** `slots` takes stages, as `global_batch` does, and is part of the data plan, whose future a resume may change. Each commit already
recorded its own slots and the next step's, for jobs without `slots`. So the leader needed only `slots_at`, in place of the constant.

| Option | Why not |
| --- | --- |
| A new field in `Settings` | Every job's `Start` would change its bytes. One value stays an integer, and only stages are a list |
| A command that sets the slots of a running job | The bits would depend on when it was typed, and not on the program alone |
| Taking a resume's new `slots=32` to mean "from now on" | The same script would give other bits when run from the start. The refusal spells out the stages to write |

What had relied on one number for a whole view, with the planted bug in `tests/simulation/stages.py` that shows each:

- A follower took the slots of the leader's step for its own, earlier step. It now looks its own up.
- With `balance`, the counts for each machine add up to the slots. They are dropped at a change, and forecast again from the known speeds.
- The commit before a resume has fixed the next step's slots. The resume's `Start` now overrides that, and a failed resume takes it back.

`prepare` looks ahead only as far as the change, which costs one step without overlap. A sharded job's check of its memory is for the slots at which a worker joins.

## A corpus that has grown

The same trial indexed a grown folder as a new phase, and read 526 of 800 seen records again in 200 steps. A source is known by its whole content.

| Option | Outcome |
| --- | --- |
| Go on with the old pass for the old files | It changes the order, and so the digests, of jobs that have such phases |
| Refuse | Reading the best part of a corpus again in a last phase is usual, and looks the same. Released jobs could not resume |
| Name the source and one file, with the remedy, in the log and in `verify` | Chosen |

Equal names and sizes do not show that two files are one, since shards of tokens all have them. So a file counts if it has the same path and size, or the same name and first checksums.
Up to eight such names are tried for a source. A copy under other names is not noticed.
