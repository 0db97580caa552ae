# Sharing a sum among threads, and what overlap cannot hide

Times are measured as in [many-keys.md](many-keys.md).

## The problem

Sixteen buckets took 16 ms against 11 for one key of the same size. A timeline of one step showed
why. The agent gave each 1 or 2 MiB chunk to a Python thread, and the threads began about 90 µs
apart, each waiting for the GIL. The sixteenth began 1.8 ms after the first, a 4 MiB bucket never
used more than four cores, and one slow core kept a whole chunk for 5 ms.

## Helpers that stay in C

The agent lends the kernel some threads for good. A long fold is cut into pieces of 32,768
elements, which helpers claim under a mutex. Pieces are whole blocks and checksums add up, so no bit
changes. Chunks between machines are too short to be shared, and run as before.

| ms a step | Before | After |
| --- | --- | --- |
| One key, `part.buffer` | 11.0 | 9.3 |
| One key, `map_reduce` | 19.3 | 17.2 |
| 16 buckets | 16.3 | 11.1 |
| One key of 16 MiB | 5.6 | 4.5 |
| One key, 32 workers | 29.8 | 27.5 |
| One key, all on 4 cores | 15.1 | 16.2, with the same p10 |

The first three rows include other changes made at the same time, such as looking for written pages
while the agent sums. Ten helpers with two cores each were as fast as sixteen unconfined ones on one
key, and faster on buckets (10.4 ms against 12.0, single runs).

## The copy in `map_reduce`

Eight workers copy 512 MiB into shared memory in 10 ms, and only then does the sum begin. We
expected to hide most of the sum behind the copy. But both run at the memory's limit, 105 to
130 GB/s.

| Option | Result |
| --- | --- |
| Streaming stores | In use already |
| Sum the first slices while the later are copied (`experiments/copy_pipeline.py`) | 19.0 ms whole, 17.0 in 8 slices, 29.3 in 64. That is with no messages, of which 8 slices would need 64. Not built |
| Two threads for each worker's copy | The best copy stays 10 ms. A step took 16.6 against 18.0, and 18.7 with up to three, all within the noise. Dropped |

Only less traffic would help, which means that the program's own arrays are shared memory. That is
what `part.buffer` is.

## Overlap

The benchmark computes for as long as a step of 16 buckets takes alone, and asks how much of that
step disappears. A faster sum therefore makes the goal of 80% harder: it now allows 2.2 ms.

| 16 buckets, ms | Alone | Compute | Together | Exposed | Hidden |
| --- | --- | --- | --- | --- | --- |
| Before | 16.3 | 16 | 25.4 | 9.4 | 42% |
| After | 11.1 | 12 | 19.9 | 7.9 | 29% |
| After, 512 MiB, two runs | 42.2 | 50 | 62.1 | 12.1 | 71% |

One step's timeline, with 10 ms of compute:

| Exposed | ms |
| --- | --- |
| From the commit to the first compute | 0.8 |
| The worker's own 110 µs a bucket: the benchmark's stamps, sealing, and a send that wakes the agent | 1.8 |
| The slowest worker's last buckets, their sums and 128 results | 3.5 |
| The vote and the durable commit | 2.3 |

The sums themselves keep up: each bucket's is over before the next but one arrives. The commit and
the start of the next step alone exceed the allowance, so at 64 MiB the goal cannot be met while
the loop waits for the commit.

We guessed that the 128 results, all sent when the workers first wait, made the tail. Sending each
as it completes (`experiments/eager_results.patch`) changed nothing: 19.8 ms against 19.7. A worker
did ask for each result although it was in its socket already, and a result now says whether another
follows.
