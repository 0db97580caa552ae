# The last machine of a real step

This follows [real-step.md](real-step.md) and [moving-slots.md](moving-slots.md).

## The problem

On 64 machines the GPT's step took 1,737 ms, evenly shared work would take 950, and `balance` gained 2%.
We meant to move slots during the step. First we logged when each bucket began and ended on each machine.

The runs are on three fleets of 32 four-core machines with 8 workers each. Modes took turns within one job,
five steps at a time, so that drift hit all alike. A cell has 3 to 24 steps, and a step varies by about 7%.

## What the timelines showed

- **The same machines are last.** A fleet had two to seven that took 1.5 to 2 times as long as the median one,
  for the whole ten minutes. Chance adds about 10% to each. Our earlier reading, that another machine was last
  nearly every time, came from a job whose counts changed every few steps.
- **Compression had switched itself on.** A peer that is short of CPU made its links look slow, so 12 to 25
  machines ran zstd under one lock. Their agents took 450 to 740 ms of CPU for 250, and the time after the last
  gradient was 400 to 1,400 ms. In the one plain step it was 268. [packing.md](packing.md) has the new coder.
- **The exchange takes about 900 ms under load,** from the last machine's first bucket. Only 350 to 450 of that
  comes after the last gradient, and the forecast had priced a vector from that part alone. A ninth or tenth slot
  is a second vector to send, so it cost about twice what was forecast.
- **Traffic is a third of a machine's CPU time:** 1,300 ms of 4,000, in the agent and the kernel.

## What was tried

| Second fleet, with no compression | Step | Last gradient of the last machine |
| --- | --- | --- |
| Even counts | 1,695 | 1,249 |
| The old forecast's counts, mostly 4, 10 and 10 | 1,713 | 1,116 |
| Even counts, and workers in lockstep | 1,762 | 1,265 |
| Moved slots, on four workers in two rounds | 1,727 | 1,169 |
| Even counts, lockstep, and slices from 4 to 112 by CPU speed | 1,843 | 1,221 |
| Moved slots, and those slices | 2,455 | 1,112 |

`experiments/gpt_modes.patch` has the lockstep and the fixed counts and slices. In lockstep, a worker waits after each bucket while four others are behind it. The first bucket then left 65 ms
sooner, and the step gained nothing. Send buffers of 1 MiB and CUBIC gained nothing either (1,621 with neither,
1,641 to 1,716 with). Large slices for fast CPUs lost badly, since their links are no faster than the others'.

| Third fleet, with seven slow machines and the new coder | Step |
| --- | --- |
| Even counts and slices | 2,039 |
| **The three slowest get the least slice, and all others the same** | 1,830 |
| The two slowest keep 4 slots, and four take 10 | 1,848 |
| The same, with the least slices for the takers | 1,983 |
| The two slowest keep 4, and one takes 16 | 1,852 |
| 1f57569, as a job of its own | 1,860 |
| **`balance`, with a vector priced from the whole exchange** | 1,509 |
| **And the least slice for an eighth at most, of those that compute longest** | 1,440 |

The last two rows took turns in one job, after its first eight steps. One failed trial of counts fell into the first of them,
which is 1,482 without it. So the least slices gain 3 to 5%, which is barely more than the noise. The whole is 1.29 times the
speed of 1f57569, which ran three minutes earlier, where the goal was 1.3 on 64 machines. The dearer vector makes the forecast prefer 4 and 16, which are one vector each, and it
relieved all the slow machines at once. The rows that relieve two gain little, since the third is nearly as slow.
A fleet with no slow machines has less to gain. We did not run the old forecast on this fleet.

A markup on the vector's price, doubled by each failed trial, lost up to 6% in the tests' model: noise let bad counts
pass once, and the forecast then defended them. The whole exchange is an upper bound that needs no learning. On a fast
network it is mostly compute, so some small gains are passed up there.

## Why slots do not move during a step

The step is now the last gradient at about 1,150 ms, and 290 ms more. The median machine ends at 790. To give
away a slot that has not begun, a machine must run its slots in two rounds, which delayed its first bucket by 150 ms.
The giver's 7 slots are three vectors, and the taker's 9 are two, at about 400 ms each. The taker learns of the slot when
it is idle, at 600 ms or later, and needs 300 more. Nothing is left of the 360 ms, so we did not build it. With eight
slots for each worker the sums would differ.

## Faults

On 64 machines the steps around a fault were long for two reasons of ours. The nearest machines covered, however slow they
were, and a shrink or a return went back to an even split. Now the directive says how busy each machine is, and a resize
is forecast at once from the known speeds.

| One run on the third fleet, with steps of 1.41 s | Seconds lost | Longest step |
| --- | --- | --- |
| A killed worker | 2.1 | 1.9 |
| A killed machine, restarted | 5.0 | 3.2, at its return |
| A machine paused for 15 s | 3.2, until the run ended before its return | 3.9 |

Steps without the lost machine took 1 to 25% longer than usual, and the shrink cost 0.1 s. If the last return costs what the
second did, a fault a minute leaves 92%. **The goal of 95% is missed.** It allows 3 s a fault. A pause is noticed after
1.4 steps. This one came after the last gradient, when no worker lingers, so the takers computed all their slots again.

## Machines that are only a little late

The 5% that we had blamed on needless covering was the noise of two short runs with different hiccups. `gaps.py` now gives
every system the same ones, for 180 steps. These are single runs on a quiet machine, as the part of the usual rate that is kept.

| A slot is 250 ms late in | Never covering | One margin for all | A longer one for a machine that answers |
| --- | --- | --- | --- |
| Half of the steps | 71.1% | 72.9% | 72.1% |
| One step in 16 | 95.5% | 94.8% | 95.4% |
| A hung worker's gap, in steps | | 1.9, in an earlier run | 2.2 |

A wrong guess costs about a step, so a machine whose agent answers is now waited for three quarters of a step. A silent one is
covered as soon as before. With a large model, catching up takes so long that no guess was ever counted as wrong, so it is
now enough that the machine has moved on.

A job of one machine still waits for a hung worker. Under `train` that worker maps the weights that the others would update,
so it could only be killed, and a wrong guess must restart nothing.

## One rank of eight at a quarter of the speed

With 32 slots of 20 ms, evenly shared work takes 88.3 ms. Whole slots need five rounds, or 100 ms, so the floor is 1.13, and
the goal of 1.25 leaves 10.4 ms for all else. `experiments/slow_rank_timeline.py` shows where 14 to 18 go.

| ms, for the rank that ends last | Until its first slot | Oversleeping | Between slots | After the last | Step |
| --- | --- | --- | --- | --- | --- |
| 1 machine: claims of half; of whole shares | 0.7; 0.9 | 0.7; 0.9 | 4.8; 3.9 | 7.2; 8.5 | 114.0; 114.5 |
| 8 machines | 1.9; 1.8 | 0.8; 1.0 | 5.6; 3.5 | 10.3; 11.0 | 119.2; 117.8 |

We expected 5 ms from larger claims, and got 1 at most: 1.31, 1.33 and 1.36 on 1, 2 and 8 machines, for 1.32, 1.36 and 1.37.
**The goal is missed.** The slots are dealt at the floor, and the rest is the sum, the vote and the durable commit.

The larger claims stay for their memory. A claim now leaves two deviations of the slots' times, and at most half. In a model of
8 workers, 64 steady slots make 8 vectors in place of 47, or 19 if they vary by 10%. Steps were 1% longer at most, up to σ = 1.
A worker that stalls does hold more slots that no other can take.

## A healthy machine was swapped

The independent check found a machine that stalled once, got few slots, and was replaced 150 steps later. Its program had a fixed
cost in each step, so with few slots each seemed slow, and the estimate confirmed itself. When a spare is ready, a machine now gets
its even share for three steps, and is swapped only if it is slow then too.
