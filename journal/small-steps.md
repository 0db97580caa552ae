# Waking up: the event loop, spinning and pinning

## The problem

On one machine a committed 4 KiB step took 2.6 to 3.3 ms, where adding up the parts had suggested
1.2. And 8 workers at 64 MiB took 22 ms, although the sum alone takes 6. No function stood out in
the profile. What the steps have in common is six or more hops between sleeping processes.

## What we tried

`experiments/spinning_and_pinning.patch` has the switches. Each cell is the p50 of three runs, in
ms, on a quiet machine with 32 virtual cores.

| 8 workers, 4 KiB | |
| --- | --- |
| asyncio's own loop | 2.92, 2.67, 2.64 |
| uvloop | 2.72, 2.56, 2.38 |
| Workers spin before they sleep | 2.17, 2.15, 2.07 |
| The agent too | 2.24, 2.00, 2.19 |
| The coordinators too | 2.23, 1.70, 1.84 |
| One coordinator, no spinning | 2.10, 1.85, 1.91 |

| 64 MiB | 8 workers, buffer | Its p99 | 8 workers, arrays | 32 workers, buffer |
| --- | --- | --- | --- | --- |
| Nothing pinned | 18.3, 20.1, 20.4 | 36, 56, 31 | 42.0, 33.6, 40.7 | 38.3, 38.0, 35.6 |
| Sum threads pinned | 15.2, 12.8, 15.1 | 18, 15, 20 | | |
| Workers too | 15.3, 13.4, 13.2 | 17, 16, 16 | 28.1, 25.8, 29.3 | 36.1, 34.5, 35.6 |
| And 32 threads, not 16 | 13.1, 13.3, 14.5 | 16, 15, 17 | | |

The clue was that spinning, which should not matter to a 22 ms step, took 4 ms off it and halved its
tail. Our reading is that in a virtual machine the scheduler wakes threads on the waker's core, and
spreads them only later. We did not trace the scheduler, but pinning behaves as that predicts.
Larger chunks, our first guess, changed nothing.

## Decision

- Sum threads and workers each get a share of the cores, but only where a share is at least two
  cores for each thread. On the target's four-core machines nothing is pinned.
- A worker spins for up to 4 ms, and only if its last step was that short. So it stops by itself on
  real steps and on a loaded machine. Going by the last answer, as we first did, made workers spin
  between a step's buckets, on the cores that the sums needed.
- Agents and coordinators do not spin. That would gain a tenth on toy steps, and cost a core each.
- Workers' `malloc` keeps freed memory. The NumPy example spent a quarter of its CPU time faulting
  its temporaries in again: 300 steps took 7.4 and 7.2 s before, and 6.0 s twice after.
- uvloop went, although it was 0.2 ms faster. After a connection reset it dropped a reader with
  data unread, and left a dead handle that crashed the next `accept` on that descriptor. The fault
  tests and the outside check each found this.

The goal of half of Gloo's time at 4 KiB is missed. Even with every process spinning, a step needs
a synced write on two coordinators and five trips through Python. Overlapping a
commit with the next step would hide that, but the loop would then see uncommitted steps.
