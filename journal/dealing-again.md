# Dealing again within a step

This is piece 1 of [roles and dealings](roles-and-dealings.md). It is for an unsharded job with `balance`.

## The problem

48 agents with steps of 2 s kept about half of their calm rate when one went without warning every 10 s, and a quarter at 5 s. The limit at 10 s is about 86%.
Survivors computed 700 to 1,700 slots again in 80 s, where a step has 384. A cover waited for up to three usual steps, and for a margin that each faulty step widened.
It was then a new view, which dealt all followers' slots anew and dropped those that had timed out. Both moved the survivors' slots.

## What was built

| Part | How | Where |
| --- | --- | --- |
| A cover is a dealing | The leader raises the number and tells all. Each machine begins its sums anew, and keeps its runs, its links and any copy of the state | `Running._deal_again`, `Steps.deal_again` |
| Waves | Each loss deals only the lost machines' slots, first to those that have taken least | `shared_slots.py` |
| Silence | Two missed heartbeats, or a peer's failed link, make a suspect. All are then asked to report, so a burst is one wave | `cover_review.py` |
| Bodies that have returned | They run again for the new slots alone | `assignments.py` |
| The usual step | It leaves out steps in which the dealing changed | `lateness.py` |

A machine that wakes late applies its own results only if the commit names the dealing of its vote. Otherwise it follows.

**Not too early.** Survivors lose nothing by waiting while they have slots of their own. So in a long step a machine is covered only once it has been silent for as long as the step has left to run,
or just before the time-out. A pause of 4 s early in a step of 30 is not covered.

**Needless covers.** Each machine that is heard again within the step that covered it adds a heartbeat to the wait, which wears off by 1% a step. Twenty simulated stalls of an agent, of 2.5 s each,
caused 5 covers, and 20 with a fixed wait. The steps were 61 in both, so here this gains nothing. It is meant for small pools, where a cover costs more, and that was not measured.
The patience for late workers was not used for this, since one wrong guess doubles it for 350 steps.

## What each part gains by itself

48 simulated machines, with a loss at random every 5 s on average, for 200 s. The shares are of bare compute, on seeds 31, 32 and 33. Bytes and CPU are free there.
The rows after the first also have [changes](changes.md) and [entrants](entrants.md).

| | Share, % | Longest step, s | Times that a slot is computed |
| --- | --- | --- | --- |
| 0.6.0 | 26, 12, 33 | 24, 121, 33 | 1.46, 2.54, 1.31 |
| All parts | 68, 54, 79 | 7, 13, 4 | 1.04, 1.04, 1.02 |
| Without the rule for silence | 41, 23, 62 | 27, 62, 19 | 1.11, 1.24, 1.01 |
| Without waves | 47, 32, 73 | 20, 22, 9 | 1.23, 1.62, 1.05 |
| Without adding to bodies that have returned | 67, 53, 78 | 8, 16, 6 | 1.06, 1.06, 1.02 |
| With faulty steps in the usual step | 69, 57, 79 | 6, 10, 4 | 1.03, 1.04, 1.02 |
| Without both that and silence | 32, 14, 44 | 25, 99, 22 | 1.28, 2.08, 1.10 |

So silence and waves give nearly all. The usual step matters only where no machine falls silent, as with a hung worker, and is slightly worse otherwise.
On seed 32 the pool was down to 33 machines at times, which no cover can mend. A cover with no view was not measured apart from the rest.

## On real processes

```sh
python benchmarks/losses.py 48 --every 10 5 --seed 11
python benchmarks/losses.py 48 --every 27 --burst 6 --slowest 1.5 --pauses 10 --seed 21
```

On 32 idle cores, 0.6.0 and this code ran in turn, on seeds 401, 402 and 403. Each run lasted 60 s, with the four pools side by side. This code also has changes and entrants. Every sum was right.

| | 0.6.0: share of the calm rate, % | Slots that survivors repeated | Now: share | Slots | Aim |
| --- | --- | --- | --- | --- | --- |
| A loss every 10 s | 42, 64, 60 | 646, 371, 122 | 78, 81, 78 | 15, 4, 5 | 80 |
| Every 5 s | 17, 43, 46 | 1,763, 975, 1,017 | 68, 73, 77 | 18, 7, 9 | 65 |
| Six every 30 s, unequal machines, and pauses | 67, 64, 72 | 10, 636, 17 | 67, 78, 75 | 28, 10, 21 | |
| A kill every 5 s, with a vector of 2 MiB | 53, 63, 68 | 1,361, 1,393, 999 | 79, 79, 75 | 11, 8, 390 | |

So the aim at 10 s is missed by two points on two seeds, and bursts gain little. The 390 slots are about one step, and are not explained.
Only the runs with pauses covered a live machine: two of six pauses in each, where 0.6.0 covered up to two.

Earlier runs had four cores that other work often filled, 80 s for each rate, and were not in turn:

| Share of the calm rate | 0.6.0 | With dealings | Aim |
| --- | --- | --- | --- |
| A loss every 10 s, seeds 11, 12 and 13 | 47%, 53%, 48% | 83%, 69%, 84% | 80% |
| Every 5 s | 20%, 29%, 39% | 58%, 56%, 79% | 65% |
| Bursts of six, unequal machines, and pauses | 50% | 75% | |

The calm step of 0.6.0's seed 13 was disturbed, which flatters its shares. No live machine was covered, but for one that had been paused.
Seed 12 showed that [real bodies that had returned still repeated their slots](bugs/a-cover-repeated-the-step.md). Only the bursts ran with that mended.

## Smaller slices

A machine sends all but its slice once for each of its subtrees. So each team now sizes its slices to level the busiest link, from the subtrees alone, and the learned shares multiply those.
These are vectors on the busiest link, counted from the routes, for machines of eight workers:

| Slots | 64 machines | 63 | 64, of which four follow | 60 | 56 |
| --- | --- | --- | --- | --- | --- |
| 512 | 1.97 | 2.93 to 2.45 | 2.93 to 2.79 | 2.97 | 2.97 |
| 4,096 | 1.97 | 3.05 | 3.90 to 3.56 | 3.96 to 3.88 | 3.97 |

**The aim of 2.2 is missed.** All eight further subtrees lie in one team of 32, so that the vector crosses between the teams once. Slices cannot help where nearly all machines have one.
Two options were not built. To spread the odd slots over both teams would give about 2.2 within them, and several crossings. To give one machine all eight would give 2.0, in no more rounds.
But where its workers share a GPU or cores, that machine would take twice as long. No step was timed on capped links.

## Tests

The scenario `dealings` freezes and cuts off machines, singly and in bursts, loses their votes and deposes leaders. Its referee counts each survivor's slots, and checks whose results a machine applies.
It catches seven planted bugs. The one for applying a result that was never committed needed a fault of its own, which cuts a machine off just as it votes. `test_dealing_stories.py` has the costs.

A survivor still computes its slots again if the step must wait for a checkpoint ([a periodic one costs nothing](pauses.md)), if its run has digests for a proof or an audit and has returned, or if its body has left the loop over the parts and waits.
Needless covers have not been counted on links that are really full.
