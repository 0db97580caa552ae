# Keeping many senders from flooding one receiver

## Problem

In the direct exchange every machine sends to every other at once. On 32 machines capped at
500 Mbit/s, a 64 MiB step needs 2,080 ms of wire time, but steps took 3,760 to 13,790 ms. `ss -ti`
showed why: two sampled links had sent 26% and 31% of their bytes twice. Each of 31 connections
grows its own window, together they overflow the queue in front of the cap, and a lost packet at
the end of a transfer waits for a time-out.

Eight machines hid it. There the same code was within 1.10x of the limit.

## Options

These are medians of 5 to 12 steps of `benchmarks/worker.py`, on four-core virtual machines with
8 workers each. The network is tunnelled, with 60,000-byte packets, a round trip of 2 ms and BBR.
Runs differ by about 10%. Buffer sizes are as the kernel counts them, for each link.

| Way | 32 machines, capped | Worst step | 29 machines, no cap | Worst step |
| --- | --- | --- | --- | --- |
| Leave it to TCP | about 5,700 | 13,790 | 614 | 1,274 |
| Send buffer of 256 KiB | 2,984 | 3,219 | 665 | 738 |
| The same, with CUBIC | 2,647 | 2,943 | | |
| Send buffer of 128 KiB | 2,317 | 3,326 | 669 | 751 |
| The same, with CUBIC | 2,213 | 3,046 | | |
| Send buffer of 64 KiB | 2,193 | 2,833 | 845 | 948 |
| Receive buffer of 128 KiB | 2,285 | 2,608 | 784 | 863 |
| `SO_MAX_PACING_RATE` of the cap / 31 | 2,262 | 2,615 | | |
| **4 MiB shared by all links** | 2,279 | 2,705 | | |

What counts is the sum over the links. On 8 capped machines (limit 1,879 ms) 512 KiB gave 1,995
and 256 KiB 2,106, while on 32 even 256 KiB floods. Both are best near 4 MiB in all.

## Choice

The links that carry chunks share 4 MiB of send buffer, with at least 128 KiB each. It is one socket
option, and needs no message and no knowledge of the network's speed, which a pacing rate does. On
64 machines with no cap it moved the median from 719 to 688 ms and the p99 from 930 to 821.

- A receive buffer paces as well under the cap, but costs 17% more without one.
- Credits sent by the receiver were not built. The kernel's own window got to 1.10x of the limit.
- CUBIC alone was slower without a cap (749 against 589 ms on 32 machines), and a program may not
  be allowed to choose it.
- Copies of the state have links of their own with no limit, since they come from few senders.
- Where `net.core.wmem_max` is below a link's share, asking would give a smaller buffer than was
  meant. The link is then left to TCP. With Linux's default that is a job of 10 machines or fewer.

## What it costs

A machine sends at most about 4 MiB a round trip: 4 GB/s at 1 ms, but 50 MB/s between regions
80 ms apart. So the budget was later made to grow with the round trip: see [full-links.md](full-links.md).

On 64 one-core machines with no cap, a paced step took 2,261 ms and an unpaced one 1,917. Those were
3 and 7 steps, six minutes apart, so it may be drift. It may also be that a small buffer runs dry
while the only core does something else.

To repeat a row, change `_IN_FLIGHT_BYTES` and `_LEAST_SHARE_BYTES` in `agent/stripes.py`, or set the
option in `limit_in_flight`.
