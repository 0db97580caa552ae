# The last runs on real machines before 0.3.0

All are at c981217, under `samestep launch` with default options, on AMD EPYC virtual machines whose network is
tunnelled through their own cores. Every run that we made is here. 1f57569 ran today's benchmarks, whose data
compresses no better than gradients.

## 64 MiB from 512 workers, on 64 four-core machines

`benchmarks/worker.py`, as each run's median in ms. Ours is of steps 14 to 29, 1f57569's of 4 to 12 steps after a
warm-up, and Gloo's of two or three. A row's first figures are from the same two minutes, and its second ones from
half an hour later. No zone was named. `benchmarks/wire.py` gave the median machine 325 MB/s and the slowest 200, so
two vectors take 413 ms. Its bare step, with no sum and no commit, took 770.

| Network | Now | 1f57569 | Gloo, sharded | Against the goal |
| --- | --- | --- | --- | --- |
| Flat | 578, 767 | 574, 988 | 2,594 | 1.40 times the wire in the first run: **missed** (1.25) |
| Flat, 8 buckets | 534, 548 | 737 | | 1.29 and 1.33: **missed** (1.25) |
| The same, with 400 ms of sleep | 603, 638 | 973 | | 1.13 and 1.16 times the row above (1.15) |
| Two zones, 5 Gbit/s | 553, 599 | 3,470 | 4,628 | 0.96 and 1.04 times the first flat run (1.25) |
| Two zones, 1 Gbit/s | 693, 801 | No step in 35 s | 2,809, 2,215 | 4.1 and 2.8 times Gloo's speed: **met only once** (4) |
| Two zones, a round trip of 30 ms | 577, 620 | 716 | 4,608 | 1.00 and 1.07 times the first flat run (1.5) |
| Flat, 128 machines of 4 workers | 700, from step 20 | | | 0.91 times the flat run just before, and 1.21 times the first (1.15) |

Gloo with one rank of each machine across was slower: 3,650 both flat and at 1 Gbit/s. Gloo was no slower at 1 Gbit/s
than flat, and slower at 5, so its figures drift too. Both second runs of the flat row wandered by hundreds of ms from
step to step, a minute after the buckets had been steady. The probe of one team cost one step of 2.2 s at 1 Gbit/s.

## The GPT on those machines

`benchmarks/gpt_job.py`, from step 15 on, or 8 for 1f57569. There were no spares. The faults came about a minute
apart: a killed worker, a killed machine, and a machine paused for 15 s.

| | Steps | Mean ms | p50 | Longest gap, s |
| --- | --- | --- | --- | --- |
| Flat, 1f57569 | 28 | 1,559 | 1,544 | 1.9 |
| Flat, now, with `balance` | 45 | 1,582 | 1,572 | 1.8 |
| The same, with faults | 130 | 1,583 | 1,535 | 3.8 |
| Two zones at 1 Gbit/s, with a checkpoint every 30 s | 130 | 1,693 | 1,655 | 2.2 |
| The same, with faults and a power loss of all machines | 130 | 2,553 | 1,675 | 4.9, and 95 for the power loss |

**Without faults nothing was gained,** where the goal was 1.3 times. With faults the job kept 96% of the rate of its own
steps that were not within 30 s after one, and its p99 was 1.9 times its p50. Both goals are met, in one run of three faults.

The three runs of 130 steps ended with one digest, 68db89991a5d6ba1, and with equal weights. `samestep verify` passed on
each of their nine ledgers. It was given no checkpoint files.

After the power loss the first replayed step came in 60 s, and 15 replays and the killed worker took the rest. A first
start took 33 s in zones, against 17 flat. The state's copies do not know zones, which is the likely cause.

## 500 one-core machines: the job did not start

We launched 492 machines of 2 workers and 8 spares, with 20 clients that polled `status`, and 10 more that waited to strike.
In 135 s no view was made, so no fault was struck and no answer was checked. The three coordinators' hosts were at 100% of
their core and the median machine at 5%. A leader was elected, answered for a few seconds, and was deposed 40 s later.

The cause is not established. From the code: `launch` starts no agent until it has had a status, and `Client._ask` repeats
its request to every coordinator five times a second until then. That is 2,600 requests a second for each, and each gets
a reply and asks for a confirmation of the lead. [sound-leader.md](sound-leader.md) bounded the cost of making a status, but
not of these repeats. A pause that goes on growing, to seconds, is the first thing to try.
