# The job finds its own schedule

## Problem

The direct exchange was chosen on a flat network ([exchange-schedule.md](exchange-schedule.md)). If a
shared link parts 64 machines into two zones, it sends the vector over that link 32 times each way.
At 1 Gbit/s the job made two steps in 100 s. Teams of 32 send it once, but nobody tells a job where
its links are, and a rule by the number of machines cannot know.

Every schedule gives the same bits. So the job can time them on its own steps.

The cluster's figures are ms for 64 MiB, on 64 four-core virtual machines with 8 workers each. Its
network is tunnelled through those cores. It drifts by up to a half within minutes, so compare only
within a row, or within a table that says it is one job.

## The schedules

A schedule is the size of the smallest teams, whether those nest in pairs or all meet at once, and
whether zones add up first. Teams are cut where the sum tree is, so that each sends one vector. One
job on the flat network, forced through them in turn:

| Teams | 64 | 32, 2 | 16, 2, 2 | 8, 2, 2, 2 | 8, 8 |
| --- | --- | --- | --- | --- | --- |
| ms | 656 | 643 | 752 | 1,159 | 1,348 |
| Crossings of a link in the middle | 32 | 1 | 1 | 1 | 4 |
| Crossings at worst, wherever the link is | 32 | 16.5 | 9.3 | 5.9 | 7.9 |

All move the same bytes through each machine. Narrow teams lose because one connection carries little
here. We had expected every further level to cost something, as two rounds of 8 had. Two halves cost
nothing, which is why two zones can be as fast as a flat network.

A job starts with teams of about the square root, in pairs. Teams of two would cross less still, but a
first step should be tolerable on a flat network too.

## Trials that cannot be ruinous

A plain trial of the direct exchange takes 17 s at 1 Gbit/s, where a step takes under one.

| Option | Why it does or does not serve |
| --- | --- |
| Widen the teams step by step | It has a cliff: teams of 32 cross once, and teams of 64 cross 32 times |
| Abort a trial that takes too long | An abort is a new view and shows as a fault. The link must drain first, too |
| Test the links before the job | A speed test missed the machines that mattered ([slice-owners.md](slice-owners.md)), and it grows stale |
| Give the rival every 16th owner's slice | Those owners would move half as much again, which looks like a narrow link |
| **Give the rival the first 1/16 of each vector, then 1/4, then all** | Each stage is at most four times one that was not slow. Chunks have their own routes anyway |

At 1 Gbit/s the probe of 1/16 took 2,003 and 1,956 ms, and ended that trial. Two things went wrong
in the first version, and both were seen only on real machines.

- At 5 Gbit/s the direct exchange passed both probes, since the bar was the slow safe schedule in its
  first steps. It then cost 4,866 and 5,812 ms. Now two halves are tried first and set the bar, and a
  trial that loses over a step and a second gets no second step.
- A GPT on 10 machines gains only 6% from the direct exchange. Races that close took three bouts each,
  and its first 10 steps had a tail of about 400 ms instead of 200. Now a wider rival wins as soon as
  it is ahead, and up to 16 machines try one team first.

What is timed is the step less its slowest worker's compute, so that uneven compute adds no noise.
`reduce_us` would not do, as it is the least over the machines. Steps that add up under half of the
usual bytes are ignored, or a probe could pass on a light step. Reductions under 16 KiB keep a fixed
schedule with few hops, so a job of small steps makes no trials at all.

On the model networks of `tests/protocol/test_schedule_search.py`, 3,000 steps take under 1.01 times
the best schedule's time if the network is flat, and under 1.03 times with a narrow link.

What was learned rides in the agents' heartbeats. A ledger entry would also survive a power loss, but
a view is written too early to hold it, and learning again takes a dozen steps.

## Slices in nested teams

Each smallest team divides the vector among its members by their shares, and a chunk ends wherever
any team's slice does. Higher levels take turns, since they carry a small part of the bytes. We first
meant to keep one slice for each owner, and to deal the other teams' slices among a team's members.
With two teams a member would then head none, one or two of those, which is too coarse to express a
share. The exact cut adds chunks instead: 704 for 8 buckets in teams of 32, against 512 in one team.
Planning them takes 24 to 33 ms after each change of shares, and about 150 at 1,000 machines.

A vote now has a time for each team-mate, not for each machine, so shares work at any width. A key
needs 64 KiB for each team-mate, and the step as a whole 256 KiB, so buckets get shares too.

| One job on the flat network | Equal slices | Learned |
| --- | --- | --- |
| One key | 845 | 656 |
| 8 buckets, in a slow spell | 1,734 | 1,146 |

A step waits for its last machine, so we also tried cutting a share by a machine's worst step of four,
and giving it back slowly (`experiments/worst_step_shares.patch`). Three rules took turns step by step
in one job, each with shares of its own:

| Mean ms of 11 to 15 steps | Median of four | Worst of four | Mean of four |
| --- | --- | --- | --- |
| First job | 1,416 | 1,279 | 1,376 |
| Second job | 889 | 909 | 953 |

That is no steady gain, and on a model of 16 equal but noisy machines the worst of four cost 8%. The
median stays.

## The results

One cluster, at 978b424, with no option set, in this order over 12 minutes. The figure is the median
from step 12 on. `benchmarks/wire.py` gave the median machine 312 to 328 MB/s throughout, so two
vectors take it about 415 ms. But the slowest machine went from 79 to 157 MB/s, and it must move the
vector once even with no share. That floor fell from 850 to 430 ms, and the steps fell with it.

| Network | The floor | Now | Its teams | 1f57569 | Gloo, sharded |
| --- | --- | --- | --- | --- | --- |
| Flat | 850 | 1,054 | 64 | 1,224 | 5,995 |
| Flat, 8 buckets; with 400 ms of sleep on every other step | 550 to 850 | 1,166; 1,353 | 64, forced | 1,236; 1,222 | |
| Two zones, 1 Gbit/s | 537 | 1,071 | 32, 2 | It stalls | 4,295 |
| Two zones, 5 Gbit/s | 510 | 824 | 32, 2 | 3,765 | |
| Two zones, a round trip of 30 ms | 430 to 510 | 726 | 64 | 904 | Three steps did not end in 65 s |
| Flat again | 430 | 648 | 64 | | |

An earlier cluster had a median of 320 MB/s, and its slowest machine 129 to 153. There one key took 656
and 8 buckets 659, against 860 for the buckets at 1f57569 in the next minute. Two zones at 1 Gbit/s
took 871.

**A flat network stays at 1.55 times the median machine's wire,** where the goal was 1.25. In a step of
650 ms the median pair of machines is done at 460, and nine in ten by 540. The rest is the last
machine, which is another one at nearly every step. Shares cannot foresee that. About one step in
seven also has a single connection that ends 200 ms after all others, which looks like a lost packet.

**128 machines** of 4 workers took 903 in one team, 936 in two of 64, 1,012 in four of 32 and 998 in
eight of 16, in one job. Minutes before, 64 of them took 872 to 909 for 8 buckets. The wire gave a
median of 274 MB/s and a least of 91 at 128 machines, and 259 to 298 and 80 to 113 at 64. So width
costs little, and the slowest machine is the limit. We did not run 1f57569 there, which once took
1,904 ms. Its teams of 16 had no shares, and a slower network may explain the rest.

**Smaller waves gain nothing.** At 1 Gbit/s a step takes about 300 ms more than the link needs. We
guessed that the link idles while the first of four waves is added up, and while the last is handed
round. So three cuts took turns step by step, in teams of 32 on a third cluster
(`experiments/tapered_waves.patch`). These are medians of 11 to 15 steps:

| Network | Four equal waves | Small first and last waves | Twelve equal waves |
| --- | --- | --- | --- |
| Two zones, 1 Gbit/s | 817 | 845 | 831 |
| Flat, the next minute | 686 | 697 | 726 |

The guess was wrong. The narrow link adds only 130 ms to the flat network's step, so the last machine
probably sets the pace there too.

## One machine

`benchmarks/zones.py --size 8MiB`, with 16 agents in two namespaces, on busy cores. Compression takes
up to 14% off the crossings.

| Link | Zones | 1f57569 | Now | Crossings, trials included | The link, crossed once |
| --- | --- | --- | --- | --- | --- |
| 400 Mbit/s | 8 and 8 | 1,412 | 209 | 7.6, and now 0.95 | 168 |
| 25 Mbit/s | 8 and 8 | It blamed the link | 2,504 | 0.96 | 2,684 |
| 400 Mbit/s | 6 and 10 | | 533 | 2.96 | 168 |
| 400 Mbit/s | 6 and 10, with `--zone` | | 297 | 1.48 | 168 |

Fast links are no slower. These are medians of three runs on 32 quiet cores, over loopback, just before
and just after the change. A trial's first step opens connections, which shows in the worst step.

| Agents | Size | Before | After | Worst step, before and after |
| --- | --- | --- | --- | --- |
| 1, with 8 workers | 64 MiB | 13.1 | 12.6 | 18, 18 |
| 4 | 64 MiB | 36.0 | 34.9 | 45, 48 |
| 8 | 64 MiB | 69.3 | 70.7 | 85, 133 |
| 16 | 8 MiB | 23.8 | 23.3 | 31, 129 |
| 8 | 256 KiB | 6.5 | 6.8 | 13, 15 |
| 8 | 4 KiB | 5.8 (5.7 to 5.9) | 6.3 (5.2 to 6.3) | 11, 14 |

## What is left

- **Unnamed borders, and `balance`,** cost up to three times the crossings. Both were mended later, in
  [slots-and-zones.md](slots-and-zones.md).
- **A machine with a slow link is never swapped**, even when its share has been the least for long.
