# The last runs on real machines before 0.3.0

All but the last are at c981217, under `samestep launch` with default options, on AMD EPYC virtual machines whose network is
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

## 500 one-core machines: at first the job did not start

We launched 492 machines of 2 workers and 8 spares, with 20 clients that polled `status`, and 10 more that waited to strike.
In 135 s no view was made, so no fault was struck and no answer was checked. The three coordinators' hosts were at 100% of
their core and the median machine at 5%. A leader was elected, answered for a few seconds, and was deposed 40 s later.

The cause is not established. From the code: `launch` starts no agent until it has had a status, and `Client._ask` repeats
its request to every coordinator five times a second until then. That is 2,600 requests a second for each, and each gets
a reply and asks for a confirmation of the lead. [sound-leader.md](sound-leader.md) bounded the cost of making a status, but
not of these repeats. A pause that goes on growing, to seconds, was the first thing to try.

## The same 500, with rarer repeats: the job ran

At 845606b a launcher with no coordinator repeats its request less often the more machines there are, here every 5 s at
the longest, and waits 15 s for an answer. We launched the same numbers on fresh machines, once: `benchmarks/worker.py
--size 4KiB` on 984 workers, with 8 spares, 20 clients that paused 0.25 s between requests for `status`, and 10 that waited to strike.

The leader was elected 7 s after the launch, and the first view came at 13 s. Ten faults followed in 75 s.

| Fault | How many | Seconds until the next view, to within one |
| --- | --- | --- |
| A worker killed | 4 | 0 to 1 |
| An agent killed with its workers, and restarted by its launcher | 3 | 1 |
| A machine's launcher killed too, for good | 1 | 9 |
| A machine paused for 15 s | 2 | 9 |

- **No leader was deposed.** The first one led for all 170 s. There were 11 views: the first, and one for each fault.
- **The answers were right.** The workers checked the stamps of each step's sum, and the whole sum of step 0. We stopped
  the job at step 797, and the 499 launchers that were left exited with 75. `samestep verify` passed on all three
  coordinators' folders, checkpoints included, with one digest, ea10c06c36281231. No run without faults was made to compare it with.
- After the faults a step took about 135 ms. No client went unanswered, but answers took up to 3 s or so during faults, and 7 s at the start.
- **The leader's host has no time to spare.** It was at 97 to 99% of its core in the job's first 25 s, which is what we have
  readings for. The coordinator took 22% and the tunnel 16%. The followers' hosts were at 32 to 55% once steps ran.
- A machine that stays dead costs a time-out, as a paused one does, though its peers see its connections close at once.
  The roll call waits for each member until it is silent for that long.
- We failed to keep the coordinators' folders, and rank 0's times of steps with them.

The harness adds little to the coordinators' hosts. The 20 clients and the 10 that strike run elsewhere. One more client
runs on the second host and pauses 2 s between requests, as in the first run, and this time each host's CPU was read every 5 s.
Each also runs an agent and two workers, as `launch` has it. The script's fault for a leader would poll from those hosts, and was not used.

The first run's command was not kept, so its size of vector and its faults may have differed. It reached neither. One run each way,
on different machines, supports the cause given above but does not prove it. No coordinator was killed at this size.
