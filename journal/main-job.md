# The main job, its target, and the first version

## The problem

A data-parallel job is usually three systems that know nothing of each other: a loader with a
cursor, a collective library, and a checkpoint script. After a crash, each goes back to a different
point. None of the loaders that we read commits its cursor together with a reduction, so a restart
repeats or skips records, and a run cannot be repeated bit for bit.

## What we chose to measure

Committed steps an hour, faults included, for 512 workers on 64 four-core machines with 64 MiB
each. Three other measures were on the table:

| Measure | Why not |
| --- | --- |
| The time of a bare all-reduce | It leaves out the checksum, the state check and the commit, which are the product |
| Steps an hour of a real model | On four cores the model's compute would hide every change to the runtime |
| The time to recover | With hourly crashes, even 10 s is 0.3% of the rate. It matters only once it is minutes |

So `benchmarks/main_job.py` times from one committed result to the next, with nothing taken off,
and the peers get a bare all-reduce. Its inputs are touched only at samples on timed steps. That
flatters nobody in particular, but it hides the cost of writing and reading the vector, so the
benchmarks page also gives a row where both are paid.

## The first version

Commit `1d03edf`, tagged `first-version`. The plan was for it to stop at any failure. We wrote
recovery with it instead, because a first start is a recovery from nothing (see
`one-recovery-path.md`), and a separate start-up path would have been thrown away. None of that
recovery had been exercised at the tag.

Eight four-core virtual machines, 8 workers each, 64 MiB:

| | p50 | p99 | Steps an hour |
| --- | --- | --- | --- |
| samestep, 30 steps | 428 ms | 637 ms | 7,971 |
| Gloo, 4 steps | 2,398 ms | 2,420 ms | 1,505 |
| Gloo in two levels | 2,410 ms | 2,534 ms | 1,485 |
| Gloo in two levels, each local rank taking a share across | 1,584 ms | 1,681 ms | 2,244 |
| samestep, 4 KiB, 300 steps | 15.5 ms | 101 ms | 203,647 |

Flooding that network from all to all gave each machine 361 to 435 MB/s, so a step could not take
less than about 325 ms.

One machine with 32 virtual cores, p50 of three runs:

| Work | ms |
| --- | --- |
| 8 workers, 64 MiB, `part.buffer` | 22.4 to 24.9 |
| The same through `map_reduce` | 34.8 to 41.8 |
| 32 workers, `part.buffer` | 49.5 to 56.9 |
| 8 workers, 4 KiB, `map_reduce` | 2.6 to 3.3 |
| 8 workers, 300 uneven keys, `map_reduce` | 154 to 183 |

We had expected about 1.2 ms for 4 KiB and about 30 ms for 300 keys. `small-steps.md` and
`many-keys.md` say where those guesses went wrong.

## A restart of everything

After a power loss the job took 36 s, of which 53 replayed steps explain about 28 and the outage 1.
`journal/experiments/restart_phases.py` times the rest on one 32-core host, with four agents of two
workers, three coordinators and a 64 MiB state. Seconds from the start of the processes:

| A leader | The view | Programs imported | State loaded | First step |
| --- | --- | --- | --- | --- |
| 0.28 to 0.32 | 0.38 to 0.42 | 0.45 to 0.50 | 0.57 to 0.62 | 0.74 to 0.88 |

No time-out is in that, so the cluster's other seconds are probably cold imports and reads, which
this host cannot show. Two short waits were found. A roll call kept a lost member on its list until the
leader's next tick, and the time-out itself was noticed only at a tick, each up to 50 ms late. Both
are gone. And agents that start well before the coordinators dial only every 0.5 s, which was left.

## The full-size job, and a rise that was not there

On 8 machines the ordinary step had risen after each fault, from 479 to 672 ms, and we suspected a
lasting cost of recovery. On 64 machines, medians of 40 steps at a time show none:

| Run | ms |
| --- | --- |
| Five faults | 676, 692, 670, 701, 709, 689, 691, 708, 671, 701, 641, 647, 631, 654, 639 |
| Its twin | 693, 681, 645, 710, 658, 703, 692, 642, 631, 632, 612, 635, 630, 604, 644 |

So it was probably drift, or one slow spare in a job that could not yet give it a smaller slice.

The goal of 93% with a fault a minute is missed by a hair without the power loss, and by far with
it. The two lost machines cost 4.2 and 2.3 s beyond their time-out. The benchmark imports its own
modules first, so a spare preloads almost nothing, and its eight workers then share four cores to
import, build a manifest and fill fresh memory. Running the program's start on a spare was built and
taken out again (`starting-workers.md`). `experiments/target_on_one_machine.py` rehearses this run
in network namespaces. There, with 40 one-worker machines, a lost one cost 0.2 s beyond the time-out.

## The figures of that run, at `4d5e84d`

512 workers on 64 four-core machines, with two spares, 3.2 billion records, and 64 MiB vectors and
state. Every worker adds each result to its state. Both runs committed 606 steps and ended with the
same digest.

| | Steps an hour | p50 | p99 | Of the fault-free rate |
| --- | --- | --- | --- | --- |
| No faults | 5,346 | 656 ms | 926 ms | |
| Five faults, a minute apart | 4,407 | 680 ms | 1,012 ms | 82% |
| Its first 275 s, with four of them | 4,842 | | | 92.8%, over the same steps |

| Fault | Gap between two steps | Seconds lost |
| --- | --- | --- |
| A worker is killed | 1.7 s | 1.0 |
| A machine is paused | 7.9 s | 7.2 |
| A machine is cut off | 6.0 s | 5.3 |
| The leader is killed | 1.5 s | 0.8 |
| Every machine loses power, with its unsynced writes, and restarts a second later | 62 s | 61 |

Three seconds of each lost machine are the time-out. In the rest a spare starts the program on
eight workers and copies the state. About 45 s of the power loss are a replay of the 66 steps since
the last checkpoint, so `--checkpoint-every` sets that cost. Steps were no slower after a fault than
before it.

## With encryption, results that are not copied, and blocks

32862d7 and a07dd286 took turns on 32 idle cores. Each figure is one run's median step, in ms.

| Work | 32862d7 | a07dd286 |
| --- | --- | --- |
| 4 KiB from 8 workers | 4.7, 5.4, 4.0 | 5.6, 5.3, 5.4 |
| 64 MiB from 8 workers | 37.2, 34.0, 32.4 | 15.5, 15.4, 15.2 |
| 4 agents of 1 worker | 130, 133, 134 | 43.4, 37.8, 38.8 |
| 4 agents of 8 | 214, 208, 208 | 73.8, 68.7, 69.0 |

The small step got worse, and most in its tail. Its p99 went from 12 to 19 ms to 19 to 23, and its steps an hour from 625,000 to 424,000.
The searches for carried data are the likeliest cause, by a count of calls. That was not confirmed by time.
