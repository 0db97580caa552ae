# A rebuilt state counts once it has been compared

## The problem

A state of over 1 MiB is recorded every 2 to 64 steps. `--until`, `fork` and `replay` rebuild one in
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

## What is left

An edit can change a value at the wanted step that is overwritten before the next recorded state, and
that feeds no result. The ledger holds nothing that could show it.
