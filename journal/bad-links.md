# No retry repeats what has just failed

## Problem

The manual promises progress given "enough machines that all reach each other". The leader knew one
suspect at a time, forgot every link when a step passed, and did not ask about links when it chose
donors. Any second bad link could make it propose the same view for ever.

## Choice

`protocol/leader/membership/bad_links.py` keeps the graph of links that have failed, and everything else asks it.

- A view is the largest set of machines with no such link. The search keeps first the members that
  have no bad link to another member, then the machine with the fewest, and goes back on its choices
  while a larger view is possible. One holder of the latest state stays if it can.
- If no view avoids them all, the oldest failures are ignored first. The links that failed since the
  faults became fixed are all really bad and the newest, so they are always avoided, and each failed
  attempt adds one. That bounds the attempts by the number of bad links.
- Links are forgotten after 30 time-outs of passing steps. If only a replay has passed in that time,
  the next wait is twice as long, or trying a link again could undo every replay.
- A spare with a bad link to a member gives no checkpoint, is not swapped in, and does not count for
  growing back. If it has the only checkpoint, it is tried for 10 time-outs before the job replays
  from the initial state, which an unseeded program cannot do.
- A new view keeps no connection between agents. It costs one handshake for each peer.

## Options that lost

| Option | Why |
| --- | --- |
| Keep one suspect, and skip those that are out already | Greedy. On the path a-b-c-d-e with three machines needed it may drop c, and the only answer is a, c, e |
| Test every pair of agents in the background | Finds no link that only damages, and needs 125,000 connections at 500 machines |
| Wait while no view avoids every known link | A link that has healed is never tried again |
| Forget all links when no view avoids them | Loses what the last attempts have shown, and may cycle |

## Evidence

The simulator's scenario `links` breaks links for good, leaves just what the manual asks for, crashes
workers and agents, and requires the job to end. On d97963f, 28 of the seeds 0 to 87 made no progress
in 300 time-outs. With the first version of the fix 2 of 3,000 failed, for the reason that
[two-coordinators-trade-the-lead](bugs/two-coordinators-trade-the-lead.md) gives.

## Limits

The best set is a largest clique, so the search is bounded: it weighs 4,000 choices divided by the
number of agents, and 8 at least. That was exact in every test with up to 9 agents. In a large job
the first choice is right for bad machines, partitions and trees of links, but a contrived graph may
hide its only answer. A new leader, or a restarted agent, starts with no known link.
