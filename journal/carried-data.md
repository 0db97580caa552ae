# A job does not go on without data that it has named

This follows `outside-the-state.md` and `recover-origin.md`, and reverses their rule that such data
never stops a job. `saving-carried-data.md` has since replaced it, but for data that cannot be saved.

## The problem

A schedule that counted with `enumerate` ended in another model after a plain stop and resume, with
exit 0. The log even said that the count was lost. The replay of one step and the self-test both
passed, since the count acts only every 70 steps.

## The rule

A worker has the data if it has run every pass since the last recorded state at which nothing was
named. Each agent reports the earliest step at which one of its workers was admitted. When no such
worker is left, the job replays from its first step if its steps took under a minute, and otherwise
halts with code 2 before it records a view. `--recover origin` rebuilds, and `--recover lossy` goes on.

| Option | Outcome |
| --- | --- |
| Always replay from step 0 | Exact, but a list of losses would cost a two-day job two days, unasked |
| Refuse only at a resume | It misses ranks that are replaced one after the other. Each is restored from the other, and the ranks then agree on the wrong model |
| Save the data with the checkpoint | The search samples, and cannot set a function's variables or the count in `enumerate` |
| Stop the job when the data is first named | It stops programs that never meet a fault. The notice says instead what a resume will need |
| A flag of its own | `--recover` already says where a job goes on from, and `origin` with the flag would mean nothing |

A rerun for `replay` or `fork` is not refused, since it commits nothing and is compared with the
ledger. A fork cannot replay its parent's steps, so it needs `--recover lossy` for its first step,
however young it is. It was first let through, as a new job that the user has asked to begin from a
saved state. But a fork that only skips a bad batch would then have restarted its schedule. A fork of a
job with `state=None` is [held to the same](bugs/stateless-fork-loses-carried-data.md).

The ledger's names are replaced once an edited program has proved itself, so a program that has
been mended needs the option once.

## What may pass

`state/outside/harmless.py` reads the source of the running function, after checking that it compiles
to the running code. A variable passes if it is only ever given a reading of the clock, or if every
read of it ends in `print`, in `logging`, in tqdm, or in another such variable. An `if` on it may hold only
such statements, and anything that the rules do not list is a use. A read in a branch that a
setting rules out is none: the first version refused a program that counted by `enumerate` or by
`step.number` as its argument chose, even when it chose the latter. Such data is still named, and
still rebuilt when that is cheap, so that a short job prints what it always did.

| Way | Why not |
| --- | --- |
| Take a float near the clock's value for a timer | `perf_counter` may read 5,000, and so may a loss |
| Let pass what differs between ranks | One worker has nothing to compare with, and a best loss that only rank 0 keeps differs too |
| Let pass what is read only after the loop | It cannot change the state, but it is often the exported model |
| Follow attributes, as in `meter.sum` | Any code may hold the object |

## False names

38 further short programs were aimed at the search, with torch's schedulers, recurrent layers,
parametrizations, `torch.compile` and a Llama. Two had false names, both for hooks: one that torch
adds for loading old weights, and those that transformers adds when it is first asked for hidden
states. Both are left out now. Two more name a variable that is set before each read, but under a
repeated condition or in a loop that might not run. Those stay.

## The cost

Of the 43 programs in `tests/programs`, 17 have data named, one fewer than before. Three of those pass.
So 14 of 43 would be refused at a resume, or when they lose every worker, once they have run for a
minute. None is stopped in a run without faults. All 43 end in the same bits through a kill and a
resume. They are correct programs, so for their models the refusal is a cost and no gain.

The 128 programs of `ordinary-programs.md` were not kept, so they could not be counted. The programs
in `tests/programs` are their successors.
