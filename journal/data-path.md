# A path of its own for bulk data

## Problem

An agent moved every chunk through its event loop, and so used one core. Over loopback, 4 agents
took 75 ms for 64 MiB where Gloo took 39. A throwaway program with the same sums and checksums on
four Python threads took 20. A donated state was also hashed on the loop, twice.

Times below are the p50 of one run, in ms, for 64 MiB on a 32-core virtual machine that ran nothing
else. Its host was slower than the one above: the throwaway program took 48 and 98.

## First try: Python threads

That program suggested that Python would do, so we built it first (`experiments/python_threads.patch`
has the threads and their sockets). One state machine for each reduction was shared by eight
threads, with a lock around its bookkeeping. Every sum, checksum and system call released the
interpreter's lock.

| Python threads | 4 agents | 8 agents |
| --- | --- | --- |
| 8 threads, chunks of 1 MiB | 78 | 122 |
| With no limit on bytes in flight, as in the rest | 76 | 109 |
| Threads not confined to cores | 74 | 94 |
| 4 threads | 58 | 82 |
| Chunks of 256 KiB | 157 | 202 |
| Chunks of 2 MiB | 55 | 89 |

The time followed the number of chunks, about 200 microseconds each, and fewer threads were faster.
A profile on a busy machine gave 27% to putting threads to sleep and waking them, 20% to the
interpreter, and only 24% to copies, sums and checksums. Each release of the lock is a chance to
sleep for it. The throwaway program hides that with large chunks and no bookkeeping, but 64 machines
with buckets of 8 MiB have chunks of 128 KiB.

## Choice: C follows tables that Python makes

`schedule.routes` says who sends what to whom, and `combine` turns each route into a recipe of
folds. Small reductions follow both in Python, and so does the simulator. For a large one,
`agent/tables.py` writes the same routes and recipes as integers, and C threads follow those. The C
knows no schedule and no tree. `tests/faults/test_data_path.py` compares it with a plain pairwise sum.

| C threads, with one thing changed | 4 agents | 8 agents | 8 workers on one agent |
| --- | --- | --- | --- |
| As chosen, two runs | 38, 32 | 75, 67 | 13.4 |
| Gloo | 69 | 109 | |
| One connection to each peer | 53 | 74 | |
| 4 threads, and at most 4 connections | 47 | 75 | |
| Twice the connections at 8 agents | 33 | 72 | |
| Chunks of 1 MiB, not 256 KiB | 43 | 94 | |
| No limit on bytes in flight | 33 | 74 | |
| No huge pages | 40 | 72 | 13.4 |
| Adding threads not confined to cores | 35 | 72 | 13.1 |

Only the first three changes at 4 agents, and the larger chunks, stand out from the noise. In C,
small chunks win, since a chunk stays in the cache from its sum to its send. With 8 agents nothing
helps. We take that to be the memory's bandwidth, as they copy 1.75 GiB a step between them.

`sendfile` should save one of the two copies (`experiments/sendfile.patch`). On a busy machine, in
two runs each, whole jobs took 39 and 36 s of CPU without it and 40 and 35 with it at 4 agents, and
62 and 61 against 64 and 60 at 8. So it showed no gain, and we left it out.

On 64 four-core machines, whose network is tunnelled through their own cores, a bare step went from
558 to 481 ms, where the median machine's wire allowed 360. In a GPT's step the agent's CPU time fell
from 420 to 250 ms, of which the sums are 60. The tunnels take 800.

- **Threads own sockets, not chunks.** Giving each thread its own socket to every peer would need
  hundreds at 64 machines, each with a buffer too small to work. With many peers there is one
  connection to each, and the threads share the peers out.
- **A payload is summed only when its link has room**, so it leaves from the cache and needs no
  memory of its own. A lone leaf is sent from the worker's buffer with no copy.
- **Cancelling waits for nobody.** The threads count their uses of a reduction, and its memory goes
  back to the pool when the count is zero. A chunk that is half received finishes into memory that
  nobody else has.
- **The helpers that shared a long fold went.** On one machine the adding threads now take chunks of
  128 KiB from a queue, which is the same thing.
- A machine with no leaves cannot learn a spec from the threads' fixed headers, so a `Started`
  message goes down a tree to such machines.

## The budget of bytes in flight

We first split the 4 MiB of [pacing.md](pacing.md) among all connections. With 170 KiB each, the
Python threads took 147 ms instead of 78. Sockets showed round trips of 4 ms on loopback, which we
read as delayed acknowledgements. So every connection has a peer's whole share, and the further
connections are used only after the links have carried over 400 MB/s. A slow network sees one
connection to each peer, as before.

## Wrong guesses

- That Python threads would do, since the throwaway program did.
- That the new path had added 190 MiB of memory. Most of it was two results that stayed lent to the
  worker that the self-test replaces.
