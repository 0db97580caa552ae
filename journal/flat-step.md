# Where a step's time goes on a flat network

## Problem

512 workers on 64 four-core machines took 1.56 times the wire's time for 64 MiB, and the goal was
1.25. The wire's time is two vectors at the rate that the median machine receives in a flood, about
400 ms. Two things had also become slower since 1f57569, for unknown reasons.

These machines are virtual, and their network is tunnelled through their own cores. Speed drifts by a
fifth within a minute. So every comparison below is within one job, whose modes took turns.
`experiments/flat_step.patch` has that job, and the marks that we put into the data threads.

## The floor

`benchmarks/wire.py` now also sends a step's bytes from all to all, with no sum and no order, and then
waits for the last machine. We expected that to be the floor. It is well above our own step.

| ms | First cluster | Second | Third |
| --- | --- | --- | --- |
| The wire's time | 386 | 419 | 454 |
| A bare step, left to TCP | 2,290 | | |
| A bare step, with our limit on bytes in flight | 868 | 697 | 1,006 |
| One key at 1f57569 | 655 | | |
| **One key now** | 526 | 620 | 630; 643 with nothing forced |
| 8 buckets at 1f57569; with 400 ms of sleep | | 816; 884 | |
| **8 buckets now; with 400 ms of sleep** | | 610; 675 | 642; 710 |

Each column's runs are minutes apart, and all but one were forced into one team. So a step takes 1.36
to 1.48 times the wire's time with one key and 1.41 to 1.46 with buckets, and **the goal is still missed**. Sleep before the buckets adds 11%,
where 15% was the goal. The wire's time is for the plain bytes, of which we now send 86%.

A bare step gives every machine an equal slice, and the slowest received 85, 207 and 160 MB/s in the
flood. With equal slices our own step took 834 ms in place of 620.

## One step

These are medians over machines and steps on the first cluster, under Reno, in ms from the last commit.

| What has happened | Median machine | Each step's last machine |
| --- | --- | --- |
| All 8 workers have contributed | 6 | 25 |
| The first byte has left | 7 | |
| The first result has come | 146 | |
| The last partial sum has been handed to the kernel | 277 | |
| The last partial sum has come | 328 | 417 |
| Half of the peers' slices are whole | 368 | |
| The whole result is there | 451 | 493 |
| The commit has come | 521 | |

On the first two clusters the workers contributed 8 ms later on even steps. We did not find why.

The local sum is hidden, the two halves of the exchange overlap, and the typical pair of machines is
done before the wire's time. The vote and the commit take about 25 ms, in five hops and a sync. The
other 125 are spent waiting for whichever machine is slow in this step.

| CPU time in a step, on the median machine | ms |
| --- | --- |
| The whole machine. Nearly all that is not the agent's is the tunnels' | 907 |
| The agent | 228 |
| Of which sums; expanding; compressing; checksums of what is received | 48; 25; 10; 4 |
| Of which copies to and from sockets | 20 |
| Of which going to sleep and waking, 1,200 times | 35 |
| Of which the event loop | 12 |

## What each change gained alone

| Change | Without, and with | Kept |
| --- | --- | --- |
| [Compression in C](packing.md) | 718, 620; on the first cluster 649, 602 | Yes |
| A table of the payloads that have come, in place of a walk along their list | The walk was 2.5% of the agent's CPU | Yes |
| Reno in place of BBR | 602, 547; with more steps 526, 521 | No |
| Send buffers of 96, 170 or 256 KiB, not 128 | 520, then 602 and 565; 547, 625 | No |
| Chunks of 128 KiB, not 256 | 521, 511; 620, 636 | No |
| Chunks of 64 KiB; of 1 MiB | 521, 549; 602, 578 | No |
| `TCP_QUICKACK` after each read | 602, 545; 520, 533 | No |
| `SO_RCVLOWAT` at the rest of the chunk | 602, 564; with quick acknowledgements 533, 515 | No |
| Data threads under `SCHED_BATCH`; at nice 10 | 602, 591; 520, 505 | No |
| Two data threads, not four; one | 630, 660; 630, 612 | No |
| Retransmission after 50 ms, not 200 | 620, 612 | No |
| The same, and after 20 ms, with 0.02% of packets dropped | 607, then 648 and 595 | No |

Each figure is the median of 9 to 22 steps, and two such medians of one mode differ by up to 40 ms. The
602 was a slow draw, which made everything look like a gain at first. Only compression gained twice.
`SO_RCVLOWAT` saves a quarter of the wake-ups and 8 ms of CPU, but a chunk's bytes would no longer count
as progress on a slow link. Nice threads would starve beside workers that compute. One thread halves
the wake-ups too, and the machine's CPU time stays as it was.

**The tails of 200 ms** come in about one step of 25, on one pair of machines. With no loss added,
nearly every packet that TCP sent twice had arrived the first time too, as the duplicate reports show. The
tunnels are TCP connections themselves, and we take it that the wait is theirs.

## Why shares cannot do more

The last machine of a step ends 19 to 27% after the median one. It is mostly one whose host gives its
cores to others just then: the slowest lose 400 to 800 ms of CPU time a step that way, and the median
machine 70. That does not last. A machine that was 25% late is 6 to 8% late in the next step.

We fed the recorded speeds of six jobs, 500 steps in all, to other rules for the shares. The figure is
the mean time of the last machine over the median one's, with 2.5% added for each change of plans.

| Rule | Last over median |
| --- | --- |
| Equal shares | 1.91 |
| **The median of four steps** | 1.287 |
| The same, with a cut at once for a machine that is 30% late; 40% late | 1.292; 1.283 |
| The mean of four; half of the worst of four | 1.285; 1.283 |
| Half of each two steps' lateness; 0.3 of each step's | 1.281; 1.289 |
| The median of eight | 1.308 |
| Fixed shares, chosen with hindsight | 1.32 |

No rule gains a percent. What is left is noise that the earlier steps do not foretell.

## The two regressions

**The agent's CPU time** rose when the old compression turned itself on by mistake
([packing.md](packing.md)). Without it the agent takes 210 to 221 ms, and 1f57569 took 221.

**4 agents over loopback** took 41 to 42 ms on 32 quiet cores, and 1f57569 took 36 to 38. With the
schedule forced they took 38 to 41, and with equal shares too 38 to 40. We mended two things at once,
and then three runs gave 34, 35 and 35, against 36, 34 and 35 for 1f57569.

- Shares changed every four steps, by noise, and each change made every agent plan again. That takes
  9 ms for one key at 64 machines, and 19 for 8 buckets. Now a change waits until it is 3% of some
  machine's bytes. By the figures above that is 1 or 2 ms of the gain.
- The first stripe to each peer was dealt to a thread while it was the only one, and stayed there when
  the links proved fast. So three threads had four connections out, and one had none. 1f57569 has that
  fault too, so about 2 ms of the regression are paid for and not explained.

## Wrong guesses

- That a bare all-to-all is a floor.
- That BBR's pacing kept a late connection from catching up.
- That the tails were our own lost packets, which a shorter time-out would mend.
- That fewer copies would matter. They are 2% of the machine's CPU time, and the bytes on the wire are
  three quarters.
