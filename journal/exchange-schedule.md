# Direct exchange, or rounds

The fixed choice below has since given way to [a search by the job itself](finding-the-schedule.md).

## Problem

Each slice of the vector has an owner, which must add up every machine's part and send the sum
back. Any schedule gives the same bits, since the [sum tree](sum-tree.md) fixes the order. They
differ in hops, and in how many peers a machine has.

## Options

- **Direct.** Every machine sends to every owner: two hops, and M - 1 peers.
- **Two rounds.** Neighbours first add up in teams of about the square root of M: four hops, the
  same bytes, and far fewer peers.
- **Rounds of two**, or a ring, talk to one peer at a time. An early prototype took 1,880 ms that way
  on 8 machines, against 374 direct. On this network one connection can get as little as 63 MB/s, where
  many together get about 400, so they went no further.

Median ms of `benchmarks/worker.py`, on virtual machines. To get the other schedule, change
`DIRECT_MACHINES` in `core/reduce/schedule.py`. Two figures are two runs.

| Machines | Size | Direct | Two rounds |
| --- | --- | --- | --- |
| 32, four cores, 8 workers | 1 MiB | 44 | 45 |
| | 8 MiB | 129 | 113 |
| | 64 MiB, before [pacing](pacing.md) | 589 | 867 |
| 64, four cores, 8 workers | 4 KiB | 26 | 27 |
| | 1 MiB | 68 | 63 |
| | 8 MiB | 153, 132 | 119, 127 |
| | 64 MiB | 688 | 951 |
| 169, one core, 1 worker | 64 MiB | 2,620 | 2,438 |

## Choice

Direct up to 64 machines, and two rounds above. For large vectors direct is 1.4x faster up to there.
The likely reason is that fewer connections carry less on this network, and that each round waits for
its slowest machine. We did not confirm it. By 169 machines rounds are level or
ahead, and at 1,000 they need 62 peers rather than 999. Nothing between 64 and 169 was measured.

Rounds are 4 to 22% ahead near 8 MiB, and have the better p99 at 1 MiB (86 against 162 ms on 64
machines). But two runs of one setting differ by 16%, so that did not earn a rule by size.

## What did not matter

On 64 machines at 64 MiB, chunks of 128 KiB, 256 KiB and 1 MiB gave 681, 688 and 709 ms. A trace
showed why: the agent's loop is busy for a third of the step, and the last third is spent waiting for
[the slowest machines](slice-owners.md).

Fewer owners hurt: at 8 MiB, slices of at least 512 KiB took 232 ms against 132. At 1 MiB, slices of
16 KiB took 50 ms against 56 to 68 for 64 KiB. That is one run, and it multiplies a small key's
messages by four, so the least slice stays at 64 KiB.
