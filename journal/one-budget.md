# One budget for a sharded machine

**The problem.** Three pieces of code said what a machine's memory allows. Each agent planned its rooms and the width. The leader guessed "about what the agents find", from other inputs, to choose witnesses and resting donors. And the refusal had a module of its own.
None counted a donor's blocks, the data threads' buffers or the kept stretch. If two agents had found different widths, they would have dealt the slots differently.

**Now** `core/shards/budget.py` has one model of the costs. `plan` makes a `Budget` of it, which the leader sends in each directive, and `shortfall` makes the refusal.

| Counted | How | On 32 of the large target's machines, GiB |
| --- | --- | --- |
| The program | A ninth of the memory | 1.74 |
| The kept stretches | At most an eighteenth. A worker's is its largest gradient and 192 MiB, if that is less | 0.87 |
| The weights | For each worker | 2.98 |
| The pieces, and a recovery | The fullest machine's. In a view's first step that includes those that are leaving it | 1.7 |
| A checkpoint | Its share of the weights, and three batches of pieces | 0.46 |
| A donor | Eight blocks | 0.06 |
| The data threads | Coded copies of 64 MiB in flight each way | 0.13 |
| Partial sums | The widest that fits in what is left, which is 4 | 6.5 |

With a small model, a donor and the data threads each count for no more than a sixteenth of the weights.
The two new lines move the least size for width 4 from 20 machines to 22. No change of speed is claimed.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What carries it? | The directive. It differs between a view's first step and the rest, and with a schedule of slots | The view, which would need several, and has none at step 0 |
| Who plans before the first commit? | Each agent, by the same function. So does an agent of a ledger from 0.6.0, until a commit has recorded `Footprint.thawed` | A round of messages before step 0 |
| The stretch | A fixed part of the memory, taken from the sixth that the program had. It replaces gradients that lay there: the peak was 4.15 GiB with it and 4.27 without | To cut it when room is short. A worker maps it once, before it hears of any budget, and 15 machines would lose it when they need it most |
| The refusal | As in 0.6.0: only what every step needs at once | To refuse what the budget does not hold, which would refuse jobs that run |
| The limit on early chunks | Left at a quarter of the host's memory | A part of the stated memory. An unsharded job's contribution may be larger than that, and we did not try what it then does |

Without `balance` the width is not the budget's to choose, and only the rooms follow from it.

## Checks

Of 20,000 random jobs and memories, 0.6.0 refuses 4,943. This refuses the same ones, in the same words.
A job that 0.6.0 stopped on two machines went on with three, and ended with the digest that 0.6.0 gives on one. `tests/core/test_stream_budget.py` adds up the fullest machine of the large target through churn.

**A small machine still passes its memory.** Five machines of the stand-in were told that they have 2.56 GiB, with 150 million parameters and two copies. In eight steps one was lost and replaced twice, and a checkpoint was due in every second step.
The steps' peaks were 2.52 to 2.60 GiB, as sampled four times a second, with the libraries' files and in no cgroup. That is one run.

The plan and the stretch come to about 2.15 GiB there. The rest, which we take to be the two interpreters and torch, is 0.45 GiB where a ninth is 0.28. That does not shrink with the machine, so the ninth should be too little below about 4 GiB for each worker.
The worker could measure it. But at step 0 each agent plans for itself, and a measured size differs between machines, so it must not decide the width then. And step 0 peaked at 2.57 with no spare room to give up.
A worker's heap also grows when its threads first update pieces, which only the ninth covers. So the mend is for the leader to plan step 0 too. It was not built.
