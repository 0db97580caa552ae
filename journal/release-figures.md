# 0.5.0 beside earlier versions, and its goals

## The main job

22d80124 took turns with three earlier versions, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Each ran its own `benchmarks/main_job.py`.
These are all the runs, as p50 in ms. The machine's host became busy in the third round, from d97963f's run at 4 KiB on.

| | 22d80124 | 32862d7 (0.4.0) | d97963f (0.3.0) | 1d03edf (the first) |
| --- | --- | --- | --- | --- |
| 64 MiB from 8 workers | 15.7, 16.9, 16.9 | 34.0, 33.0, 33.7 | 13.4, 13.7, 14.0 | 22.5, 22.8, 23.5 |
| Its p99, rounded down | 36, 34, 36 | 48, 40, 42 | 19, 19, 19 | 35, 38, 39 |
| 4 KiB, for 1,000 steps | 4.39, 4.98, 4.81 | 3.45, 3.96, 3.85 | 3.04, 2.78, 12.1 | 3.27, 3.89, 8.22 |
| Its p99, rounded down | 18, 20, 21 | 7, 9, 8 | 6, 7, 26 | 4, 6, 14 |
| 64 MiB, 4 machines of 1 worker on loopback | 36.7, 43.5, 99.8 | 128, 136, 218 | 31.4, 37.8, 77.4 | 158, 167, 243 |
| 4 machines of 8 | 66.8, 71.2, 114 | 199, 210, 304 | 60.2, 68.6, 100 | 192, 191, 260 |

Large sums have two to three times 0.4.0's speed. The small step is a quarter slower than 0.4.0's, and its p99 is more than twice as long.
We take that tail for the searches for carried data, which are frequent in a job's first steps, but did not check it.

## The goals

Each figure is a ratio of medians. [The manual](../docs/performance.md) has the peers' runs.

| Work | Goal | Seen | |
| --- | --- | --- | --- |
| 64 MiB from 8 workers | 1.15 times d97963f's time | 1.23 | Missed |
| From 4 agents of 8 | The same | 1.04, and 1.14 in the worst pair | Met |
| From 32 workers | 4 times Intel MPI's speed | 3.2 | Missed |
| The same from plain arrays | Twice | 2.5, but 1.9 times Open MPI's | Met |
| 4 agents over loopback | Twice Gloo's speed | 1.8. The pairs gave 2.2, 1.8 and 1.04 | Missed |
| 4 KiB from 8 workers | 0.7 times d97963f's time | 1.6 | Missed |
| The GPT under `train` | Within 3% of bare compute | 4.1%. The pairs gave 4.1, 3.4 and 7.5 | Missed |
| Its memory | d97963f's, which was 1.9 GiB on another day | 2.35 GiB | Missed |
| A killed worker of 4 | Back in 0.3 s | 0.25 s, and 0.40 in the busy round | Met |
| Of 2 | The same | 2.35 s, with its replay | Missed |
| A sharded machine's peak | 3 times the weights and 0.7 GiB, or 1.84 GiB | 2.03 GiB | Missed |
| That job on capped links | Twice FSDP2's speed | 1.67 | Missed |

Two figures are worse than [those of earlier commits](earlier-figures.md#on-the-way-to-050), with which they did not take turns. So we cannot say how much is the machine's.
32 workers took 48 ms and now take 67, though `compare.py` times only steps 5 to 12. The sharded step took 3.53 s before partial sums streamed, and now takes 4.27, on a busy host.

The GPT had seemed 38% slower than bare compute. Nothing was changed for it, so we take that for the host's noise.

A NumPy job's start seemed to have grown from 0.83 s to 1.4. That machine had `PYTHONDONTWRITEBYTECODE` set, so each process compiled the editable install anew. After `compileall`, which an ordinary install runs, it took 0.85 s.

## Which commits

JAX and `prepare=` were timed at 3f395ca3, one machine and loopback at 22d80124, and sharded state and the killed machine at 5e2b0ff4.

## Not measured again

These left the manual for [the earlier figures](earlier-figures.md#on-the-way-to-050): ZeRO-1 and the unsharded job, the spread of a state, the cipher's cost for each GB, reads from S3, stragglers, and every fault under `balance` but a killed machine.

So did the Trainer. In two of three rounds of `benchmarks/trainer_vs_ddp.py --workers 8 --steps 20`, a worker under torchrun died of SIGABRT, which ends the benchmark. We did not find out why.
The other round gave 642 ms against DDP's 662 with LoRA, and 985 against 992 with all weights, and the same losses.

## Sixteen real machines

**The question.** 0.4.0 took twice 0.3.0's time for 64 MiB from 8 workers on each of 16 machines. Is that won back, now that every link is encrypted? A loopback cannot say, since
there the network costs the cores far less. This version, d97963f and bare sockets take turns on the same machines, three times.

**It is.** These are the median steps of 1e26e15f's runs, in ms and in their order. All six jobs ended with one digest.

| | First | Second | Third |
| --- | --- | --- | --- |
| d97963f, unencrypted | 422 | 373 | 331 |
| This version | 343 | 340 | 365 |
| Bare sockets, with equal shares | 530 | 383 | 578 |
| 126 MB at the rate of a flood | 387 | 336 | 428 |

The ranges overlap, so the two versions are level, and no gain is shown. The goal of 1.25 times the wire's time is met as it is measured, but a step that beats the flood shows that the flood
understates these links. A machine's peak memory is 1.32 GiB, against 1.02.
