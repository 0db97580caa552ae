# Moving slots sooner, and with one slot for each worker

This follows `balance.md` and `real-step.md`. [last-machine.md](last-machine.md) corrects its reading of the GPT and of the hiccups.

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

## The GPT on 512 workers

64 four-core machines, default time-outs and no spares, at `6420ea8`. Each row is one run, in this order.
The faults came 55 s apart: a machine paused for 15 s, a killed worker and a killed machine.

| | Mean step with no fault, ms | Rate with faults | Longest gap, s | p99 / p50 |
| --- | --- | --- | --- | --- |
| 1f57569 | 2,078 | | | |
| Now, with `balance` | 1,737 | 88% | 4.8 | 2.4 |
| Now, without | 1,775 | | | |
| 1f57569, with `balance` | 1,825 | 86% | 14.7 | 7.5 |

The goals were 1.3 times the speed and 95%, and **we missed both**. We got 1.20, of which some is probably
drift, since the first run was the slowest. `balance` itself gained 2%, which is within noise, where the
model had promised 8%. The timelines show why.

- The last gradient came at about 1,250 ms with any counts, and from another machine nearly every time. The
  median machine's came at 820. A machine's time varied by more than the model's 9% from step to step, and
  no count that is fixed before the step can follow that.
- Takers pay more than the model says. On ten such machines, ten slots took 1.4 to 1.7 times as long as eight,
  not 1.25. A fast machine with eight slots ends before most of the traffic comes, and with ten it shares its
  cores with that traffic. So the gain that the model gives to rounds of one size is not confirmed.
- The exchange added about 450 ms after the last gradient, which moving slots cannot shorten.

What is left to try is moving a slot during the step. Each machine would run four slots and then four more,
and one that is late would give away a slot that it has not begun.

The faults no longer cost time-outs, but the steps after them. A lost machine's slots slow the others until it is
back, and a paused or killed machine cost two long steps, of 3.9 to 4.8 s: one on leaving and one on returning.

A first trial on ten machines found a livelock. A follower that came back just after a check of the states got
no witness, and each abort asked for another check. Every step then took twice as long, with the right bits.

## The gaps on one machine

`benchmarks/gaps.py` gives the longest gap in steps. Rows with a star are single runs on a busy machine, as are
all of torchft's. The others are medians of three on a quiet one. torchft drops a lost replica's records.

| | 1f57569 | Now | torchft, time-outs of 10 s | Of 1 s |
| --- | --- | --- | --- | --- |
| A killed worker | 13.5 | 1.3 | 24 | 4.2 |
| A worker that hangs for 6 s | 19.0 | 1.9 | 11 | 5.0 |
| A killed machine | 17.2 | 1.5 | 23 | |
| A machine paused for 15 s | 43 | 1.9 | 21 | 4.1 |
| A machine cut off for 15 s * | 41 | 1.8 | 29 | 3.7 |
| Growing by a machine | 13.9 | 1.5 | | |
| A swap, without `balance` * | 15.3 | 4.6 | | |
| A swap, with it * | None happens | 3.9 | | |
| A killed worker at 135 million parameters * | 5.3 | 4.0 | | |

In the row `hiccups`, half of all steps have a slot that is 250 ms late. Over its first 25 s the job kept 74% of
its usual rate, where 1f57569, which never covers, kept 78%. So wrong guesses cost about 5% until the patience has
grown, and the goal was 1%. A run of 60 s on a busy machine showed no cost: 77% against 74%.
