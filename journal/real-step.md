# A real training step at 512 workers

## The problem

The bare 64 MiB step took 310 ms on 64 four-core machines, but a GPT of 16.4 million parameters took
1,140 ms there, while the median machine used 2.4 of its 4 cores. Adding up the work gave about
520 ms if it were shared evenly, so we aimed at twice the speed of 0.2.0. **We missed that by far.**
[earlier-figures.md](earlier-figures.md) has the final figures. This file says why, and what was tried.

We had two clusters of 64 machines, A and B, one after the other. Both were slower than the one on which
the goal was set: their median machine received 370 MB/s, not 598, and ran the bare PyTorch step in
510 ms, not 439. A's machines differed smoothly. B was the same, with five or six very slow ones.

## Where the time goes

`benchmarks/timeline.py`, on cluster A, in ms. CPU is the median machine's for one step.

| | Step | Last gradient, median machine | The same, each step's last machine | CPU of workers | Of the agent | Of the machine |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 1,406 | 718 | about 1,080 | 2,556 | 335 | 3,693 |
| `1766162`, plain loop | 1,446 | 751 | | 2,667 | 350 | 3,858 |
| `c33c05e`, `train` | 1,450 | 775 | about 1,130 | 2,510 | 420 | 3,892 |
| `682d1bd`, with the data path in C | 1,392 | 815 | 1,193 | 2,614 | 250 | 3,770 |

The first two rows have the update in their first 120 ms. With `train` it takes 35 to 48 ms, at the
step's end.

`perf` on one machine at `c33c05e` put 2,000 ms in PyTorch's kernels, 1,450 of them in one `sgemm`
kernel, and about 650 in the processes that tunnel the network. Neither is ours. Shared perfectly
among four cores they take 660 ms, and the goal allowed 700.

Nor are they shared perfectly. The slowest machine spent 4,770 ms of CPU in a step of 1,392, so its
cores were 86% busy. Its bare PyTorch step, with no exchange at all, took 744 ms in one run and 901
in another. So the step is the CPU time of the slowest machine, and the idle cores of the median
machine, which had looked like room, cannot be used by anything that stays on that machine.

We thought that our own machines might be slowing each other. They were not: seven of them running
alone took 720 ms for a one-machine job, and 721 while all 68 ran it.

That one-machine job also showed what is left of our own. Bare PyTorch took 544 ms and `train` 708.
The interpreter had 265 ms of CPU under `train` and 45 without.

A wrong guess: we first blamed the shared update for 170 ms of the step's tail, by subtracting two
figures of `status` from the step. A mark at the commit showed 40 ms. The rest was the exchange.

## What gained nothing

Modes took turns within one job, six steps at a time, so that drift hit all alike
(`experiments/worker_scheduling.py`). Each figure is the median of 10 or 15 steps.

| Mode | Step | Each step's last gradient | From there to the step's end |
| --- | --- | --- | --- |
| Unchanged | 1,392 | 1,193 | 190 |
| Workers at nice 15 | 1,400 | 1,229 | 163 |
| Workers under `SCHED_IDLE` | 1,406 | 1,250 | 161 |
| `SCHED_BATCH` with slices of 30 ms | 1,354 | 1,178 | 179 |
| The same at nice 15 | 1,404 | 1,198 | 176 |
| Two workers pinned to each core | 1,439 | 1,266 | 158 |
| Buckets of 24 MiB, not 8 | 1,376 | 1,122 | 248 |
| Buckets of 4 MiB | 1,474 | 1,292 | 188 |

Whatever hides more of the exchange delays the gradients by as much, since both need the same cores.
Long slices may be worth 3%, but the gain vanished at nice 15, so we took it for noise.

- Huge pages, in the one-machine job: 689 ms without, 721 for `malloc`, 715 for shared memory too.
- A smaller slice of each vector for a machine whose gradients are late, to spare its cores
  (`experiments/late_machines_own_less.patch`): 1,782 ms against 1,750, on B.
- More and smaller slots were not tried. They change the job, and each slot writes a whole gradient.

## Moving work off slow machines

The first controller met real machines on A, and lost.

| On A | Step |
| --- | --- |
| Neither remedy | 1,446 |
| `balance` | 1,672 |
| Four spares | 1,465, and two stalls of about 10 s for swaps |

It had three faults.

1. **It compared machines' usual times, but a step ends with the worst of 64 draws.** On A the
   logarithm of a machine's time had a deviation of 0.15 between machines and 0.09 from step to
   step. Relieving the slowest few only let the next ones be last.
2. **It took time to be linear in slots.** A ninth slot on eight workers is a second round for one
   of them. The machines that had been given slots were last in most steps.
3. **It kept a bad trial**, probably because the window to beat was the job's slow start.

The leader now keeps each machine's times for 20 steps, and asks of any change how much sooner the
last machine would have ended in each of them. Counts are fitted on the earlier half and judged on
the later half, and the median gain must be 5% of a step. A taker's time goes up in whole rounds.
That also keeps most bad trials from starting, so the third fault got no mend of its own.

With whole rounds for the giver too, no slot could ever move in this job, which was right for A. B
then showed machines that took twice the usual time. There a giver's idle workers leave their cores
to the others, so below one slot a worker the model is linear again, and the trial decides.

Fed the recorded times of three runs on A, the old rule wanted new counts in every window, and
swaps in 23 windows of 33. The new one wanted neither, ever. On B it acts:

| On B, at `1e71529` | Step |
| --- | --- |
| Neither remedy (`5fc9c80`) | 1,750 |
| `balance`: four machines kept 5 to 7 slots, and the fastest took 16 | 1,587 |
| Eight spares: five swapped at step 17, three at step 32 | about 1,350 |

A swap beats moving slots because it adds no vector. It stalled the job for 8 to 10 s, which B repaid
within 25 steps.

## Faults

The run with a fault a minute lost 29 s to its five faults, and 28 s to four swaps. Three of those
were needless returns of one kind: with only two spares, a lost machine's place went to one that had
been swapped out, and when the lost one came back they changed places again. A new leader also
forgot which spares were slow. Two mends are open, and neither was built: swap only once the time
lost exceeds what the last change of machines cost, and keep the slow ones in the ledger. Even with
both, the five faults alone would leave about 91%. A spare needs 5 s or more to start the
program on four cores, and the goal allows 4.2 s for a whole fault.

We meant to time the plain loop, `balance` and the swaps again at the final commit. A mistake in our
own start script left the machines waiting for nine minutes, and those runs were dropped.
