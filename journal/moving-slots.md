# Moving slots sooner, and with one slot for each worker

This follows `balance.md` and `real-step.md`.

## The problem

The leader looked at medians of five steps, fitted counts to ten steps and judged them on ten more. A
machine that turned slow held the job for 10 to 20 steps, and a new leader began from nothing. In the
headline job, with one slot for each worker, a taker's ninth slot was counted as a whole second round, so
only a machine at about half speed could give anything away. And a slow machine that had given slots away
was never swapped, since it no longer seemed to cost anything.

## Knowing the speeds

| Estimate | Outcome |
| --- | --- |
| Medians of a window | Robust, and as late as the window is long |
| A running mean in which a step counts for three deviations at most, and two odd steps in a row replace it | Kept. One checkpoint or hiccup moves nothing, and a real change is known after two steps |

Our first rule took a machine's difference from the usual one at face value if it exceeded two standard
errors. On 64 equal machines with noise of 12%, three always do, and `balance` then cost up to 2% in
the tests' model. Now the spread of all the means says how much machines really differ, and each
difference is scaled down by that. Only one of over 3.5 standard errors counts in full. No seed of that
test then lost 1%.

A second mistake: when new counts were worse than forecast, the error looked like a jump in speed, which
called off the trial that would have dropped them. A jump just after a change now does not.

## Choosing the counts

The old search made the slowest machine's usual time least, and then took slots back from the busiest.
That left needless odd counts, and each binary digit of a count is a vector on the network. The new one
is exact for a soft maximum plus the cost of those vectors, by dynamic programming over groups of 64
machines. Forecasts come 1 to 8 s apart, and not at all while the machines seem alike.

A machine may now get no slot. With one slot a worker and a core for each, nothing less helps: a machine
at a quarter of the speed made the step 4 times as long, and now the others' second round makes it 2.

Where workers outnumber cores, the agent says so, and the dealer runs 9 or 10 slots on five workers in
two rounds, which should take 9/8 or 10/8 of the time and not 12/8.

`experiments/pace_model.py` gives the mean step in seconds, over six fleets. The old leader's column was
taken with its code in the same model.

| 64 machines that differ by 15% | No `balance` | The old leader | The new one | And rounds of one size |
| --- | --- | --- | --- | --- |
| As they are | 1.384 | 1.330 | 1.344 | 1.279 |
| Five of them 1.8 times slower still | 1.987 | 1.487 | 1.468 | 1.319 |

So the new estimate and search gain nothing in a steady job. They are sooner. What gains is the rounds.

## What the next leader knows

| Option | Outcome |
| --- | --- |
| Agents repeat their counts in heartbeats | No ledger entry, but a spare that was swapped out for slowness would not know why |
| An entry of its own | One more write to wait for at each change |
| A field of the commit, present when it has changed | Kept |

## One rank of eight at a quarter of the speed

`benchmarks/stragglers.py`, on a quiet 32-core machine, as the step over evenly shared work. Each cell is
the median of three runs, for 1f57569 and then for this code.

| Slots | Whole slots allow | 1 machine | 2 machines | 8 machines |
| --- | --- | --- | --- | --- |
| 16 | 1.36, or 1.81 if the slow rank must take one | 1.98, 2.03 | 2.01, 2.09 | 2.05, 1.73 |
| 32 | 1.13 | 1.28, 1.30 | 1.30, 1.36 | 1.35, 1.38 |
| 64 | 1.02 | 1.13, 1.15 | 1.15, 1.17 | 1.14, 1.16 |

The goal was 1.25 with 32 slots, and **we missed it**. The slots are dealt as well as whole slots can be:
five rounds of 20 ms. The other 15 to 21 ms are the step's own cost, for 32 contributions of 1 MiB, the
sum and the commit, and the goal allows 10. That cost grew by 2 to 5 ms with the work on followers, which
adds a message to each worker's step. We did not time that message alone.
