# Votes at a thousand machines

## Problem

A step commits when every machine has voted. If each tells the leader directly, one Python process
handles two messages for each machine in each step, and it must also answer every heartbeat in time.

## Options

- **Direct.** Each agent votes to the leader, which answers each.
- **A tree.** Teams of 32 merge their votes, and the first of each team passes the answer on. A vote
  is a set, so merging changes nothing. Heartbeats stay direct, so a dead team head cannot get its
  team evicted.

`python -m tests.simulation.scale` counts messages a step:

| Machines | Leader, direct | Leader, tree | Team head, tree |
| --- | --- | --- | --- |
| 64 | 128 | 4 | 64 |
| 250 | 500 | 16 | 64 |
| 1,000 | 2,000 | 64 | 64 |

Real steps of 4 KiB, by the method of `earlier-figures.md` on a slightly earlier version. Direct votes
are `VOTE_FAN_IN` set above the number of machines.

| Agents | Votes | p50 ms | p99 ms | Leader's CPU |
| --- | --- | --- | --- | --- |
| 64 | direct | 24 | 32 | |
| 64 | teams of 32 | 26 | 36 | |
| 64 | teams of 8 | 27 | 34 | |
| 230 | direct | 36 | 95 | 23 to 27% |
| 230 | teams of 32 | 36 | 96 | 10 to 11% |
| 1,000 | direct | 75 | 161 | 40 to 47% |
| 950, and 50 spares | teams of 32 | 59 | 149 | 16 to 23% |

## Choice

The tree. Its two extra hops cost 2 ms at 64 machines, it breaks even near 230, and at 1,000 it saves
a fifth of the step and half of the leader's CPU. Direct votes held up better than we expected: they
too would have kept the leader under half a core, though with nothing to spare.

## Does anything else grow?

`experiments/width.py` runs one-worker agents on one machine, here a busy one with 32 cores. CPU is in
ms a step and includes heartbeats.

| Agents | CPU: leader | Median agent | Busiest agent | Sockets: leader | Median agent | Most |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 2.2 | 1.1 | 1.8 | 23 | 12 | 38 |
| 64 | 2.0 | 0.9 | 4.3 | 71 | 14 | 134 |
| 200 | 4.3 | 1.0 | 3.1 | 207 | 14 | 80 |

The busiest agent peaks at 64, the widest job in which one owner hears every machine. What grows
with the machines is the leader's sockets and heartbeats. With 1,000 agents the leader used 11 to 14%
of a core in the five seconds when no step could commit, so heartbeats and their review are most of
its work. That will be the next limit, at a few thousand machines.

We expected the first run of 1,000 agents to fail in the rush of connections, or in sending everyone a
list of everyone. Neither happened, and nothing had to be changed for width.

## On 1,000 separate machines

From 1,000 agents on 230 machines we had projected a small step of 50 to 100 ms, since more messages
would cross the network. It was 48 ms, against 53 on the shared machines, and the p99 fell from 142 to
80: sharing cores had cost more than the network does. We had also projected that 64 MiB would take
as long on 512 machines as on 169 (2.4 s). It took 2.9 s, and steps varied more, as the slowest of
more machines would. The leader used 22 to 33% of a core, more than the 20% before, at 21 steps a
second. Nothing was changed for this run either.
