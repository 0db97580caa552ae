# What is still slower than 0.3.0, and why

After [held results](held-results.md) and [the quicker start](quick-start.md), d97963f and e56217fd took turns on a
virtual machine with 32 AMD EPYC cores. Its host was busy during parts of e56217fd's runs, most of all the last. Times are median steps in ms.

| Work | d97963f | e56217fd | Goal |
| --- | --- | --- | --- |
| 64 MiB from 8 workers | 13.2, 13.9, 13.2 | 16.4, 15.9, 14.7 | 1.15 times. **Missed**, at 1.20 |
| 4 KiB from 8 workers | 2.4, 3.3, 2.5 | 3.9, 6.0, 4.1 | 0.7 times. **Missed**, at 1.6 |
| 64 MiB from 32 workers, where Intel MPI took 211, 237 and 278 | | 41, 48, 60 | 4 times its speed. Met, at 4.6 to 5.1 |
| The same from plain arrays | | 73, 87, 108 | Twice. Met, at 2.6 to 2.9 |
| The GPT under `train`, where bare compute with a barrier took 307, 278 and 559 | 298, 361, 356 | 424, 274, 490 | Within 3% of that. **Not shown**: the noise is ten times as much |
| Its memory, GiB | 1.80, 1.89, 1.88 | 2.26 each time | Level. **Missed**, though 0.4.0 took 2.9 |
| A tiny model on two workers | 5, 6, 8 | 12, 12, 9 | |
| The gap after one of those is killed, s | 0.13, 0.14, 0.17 | 1.6, 1.7, 3.3 | 0.3. **Missed**. With four workers it is met |

The large step is 2.7 ms behind, and the small one 1.6. So most of the first miss is the second. The gap with two workers grew
with each kill of a job, as in 1.0, 1.6 and 2.7 s. We take it for the replay from the last checkpoint that a lone survivor calls for.

## The small step

We counted calls with cProfile, in steps 100 to 400 of the 4 KiB job.

| Calls a step | 32862d7 | Now |
| --- | --- | --- |
| The agent | 3,803 | 3,993 |
| A worker | 1,020 | 1,336 |
| The leader | 1,817 | 1,928 |

The agent's growth is spread over frames, the tally and the workers' records. A worker's is mostly in eight searches for carried
data. Those grow rarer as a job goes on, and show in the 99th percentile of a short run, not in its median. None of it was won back.

The agent reads 32 messages and writes 24 in a step. By CPU time under the profiler, its largest parts were the vote 12%, parsing frames 10%, queueing
messages 10%, and making the step's orders 4%.

| Option | Result |
| --- | --- |
| A short way through the parser and the writer for a worker's frames (`experiments/plain_frames.patch`) | 4.09, 4.05 and 3.44 ms, for 4.26, 3.44 and 3.83 without. No gain showed, so it went |
| Reuse an unchanged step's orders | Not built, since it could save only that 4%. Layouts and the plans of sums are reused already |
| Merge `Waiting` into the last contribution | Not built. The two leave in one system call already. We estimate a tenth of the agent's time |
| Keep the guard out of comparisons | A profile of two workers shows no snapshot in a step any more. Digesting the state is a fifth of a worker's time there |

We had guessed that messages to followers waited for the loop's next turn. They are flushed at once.

The goal needs over half of the work to go, and no part is over an eighth. That takes another design: workers that add their
small packs and compare their findings in shared memory, so that the agent hears once from a machine.

## `train`

The memory came down by itself once the template loaded `torch._dynamo`. The 0.4 GiB that are left are about eight
copies of the weights. Those, and the 23 ms of comparing them and copying them back, are the price of
[weights that never move](safe-sharing.md#weights-no-longer-move). Nothing was built. We weighed these:

- Map the machine's copy over a weight's own pages, so that its address holds. That saves all three costs. But the pages
  belong to `malloc`, `resize_` can free them behind our back, and a weight must begin at the same place in a page on every worker.
- Compare while the commit is awaited. It could hide only the commit's few ms, and an `on_metrics` callback runs in that wait.
- Compare by a hash, which reads half as much. The copy, which is the larger part, would stay.

## Tar

Each record opened a `tarfile`. Headers of plain files, and PAX headers that hold only times, are now matched by one pattern.
Any other kind still goes to `tarfile`, as does indexing. These are thousands of 2 KB records decoded a second, on that
machine when idle, in turns. Reading the bytes is not included.

| | 2a9d4b1b | Now |
| --- | --- | --- |
| Plain headers | 17, 25, 30 | 209, 38, 216 |
| With PAX times | 15, 16, 16 | 144, 283, 285 |

Each run lasted under a second. We do not know why one gave 38.

## `steps` and `status`

`steps` held the ledger, built a history that it did not use, and kept each cell of its table as a string. At 1.2 million steps
it now takes 12 s of CPU time and 589 MiB, where 32862d7 takes 30 s and 728 MiB, for the same output. Those are single runs on a busy machine. It still has
a dict for each step. `status` is unchanged, and needs [a stored summary](command-times.md#what-is-left).
