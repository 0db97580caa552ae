# A rebuilt state counts once it has been compared

## The problem

A state of over 1 MiB is recorded every 2 to 64 steps. `--until`, `fork` and `replay` rebuilt one in
between, and took it on the strength of the steps' results. An average feeds no result, so an edit of it
went through. A requested stop knew of this, and saved nothing at all.

## The options

| Option | Outcome |
| --- | --- |
| Record every state | Simplest, but every job pays a hash of its state at each step, and old ledgers keep their gaps |
| Refuse any edited program | It forbids a replay with more logging, which is what `replay` is for. And it misses an unedited program that has lost something outside `state` |
| Stop at the next recorded state instead | `--until 10` must give step 10. For a requested stop, that state may be the last recorded one, and a resume cannot use it, since it has nothing left to prove itself on |
| Write the checkpoint at once, replay on to the next recorded state, and only then record it | Kept |

The leader holds the entry back, so a fault in between leaves only a file that nothing names. `fork` and
`replay` run a scratch job with `--until`, and needed only a longer history for it. The same hold lets a
long replay save checkpoints by time.

## With nothing ahead

A job that was killed has up to 63 steps after its last recorded state. The replay goes through them all
and compares their results, which is all that a resume has to go by. For the program that ran those
steps, we take that. Another program is refused by `--until` and `fork`, since both would keep its state.
`replay` keeps none, so it runs it, and says that the state is unchecked. `fork` tells programs by their
files' contents and their arguments, because the old script usually has a new name by then.

A requested stop in that stretch goes on to the first new step, and stops there as usual.

## The check

The simulator runs some finished jobs again with `--until`, under faults, and half of them with an edit
of the last update before that step. With d97963f's source, one of the first 600 `job` seeds saves a
state that the job never had.

## A digest in every commit

All of the above left a gap. An edit, a variable or a file can change a value at the wanted step that feeds no result, and that is overwritten
before the next recorded state, or has none after it. [Forks exited 0 with such states](bugs/fork-after-the-last-state-is-unchecked.md).
Only a digest of that very state can show it. So either every commit gets one, or `fork` refuses. We set the price that a digest may have at 2% of a step.

`experiments/digest_in_shares.patch` has each worker hash only its share of the state's bytes, at each step that has no check. It sends the digest nowhere, so these are the
least that it could cost. There were four workers on four cores of a busy host, in runs that alternated with and without the patch.

| Job | Rank 0's CPU time for it, each step | The step's p50, without | With | Share |
| --- | --- | --- | --- | --- |
| `main_job.py --state`, 64 MiB | 1.01, 1.51, 1.45, 1.12 ms | 40.3, 31.3, 38.1, 44.1 ms | 41.3, 48.0, 36.0, 37.5 ms | 2.5 to 4.8% |
| The same, 4 KiB | None, since that state is in every commit already | 15.5, 13.7, 14.4 ms | 19.0, 11.7, 11.9 ms | 0 |
| `experiments/small_torch_step.py`, 0.8 million weights with AdamW | 5.5, 5.5, 6.6 ms | 112, 77, 177 ms | 106, 65, 136 ms | 3.7 to 7.1% |

The host's load hides the difference in the steps' times, so the share is the CPU time over the step without it. On an idle host steps are shorter, and the share is larger.
The main job's cost is the hashing, and would fall with more workers. The torch model's would not: 4.7 to 5.7 ms of it is the walk through `state_dict`, which every worker must make to find its share.

| Option | Verdict |
| --- | --- |
| A digest in shares, in every commit | Over 2% in both jobs that lack one. It also helps no older run, and no fork at the step that crashed, which has no commit |
| Only where it is cheap | That is what the period of the checks does already |
| Accept a fork if the next recorded state matches | What `fork` did. It cannot see a value that is overwritten |
| Begin at the earlier step unasked | An edit that is meant for `--at` would begin too soon, in silence |
| Refuse, and name the nearest recorded steps | Chosen. A fork at the earlier one runs the steps between as its own, and takes the same `--skip` |

## What is left

`run --until` still rebuilds such a state, and [the readers doubt it](bugs/until-rebuilds-an-unrecorded-state.md).
