# Two fault tests each failed once, and left nothing to trace

**Found by** CI, which then deleted their folders. It now [keeps them](../ci-side-by-side.md#what-a-failure-leaves).

## A trap that no worker had to pass

**How it showed.** In `test_a_killed_worker_costs_no_replay[building-0]` the job finished, while the test waited for rank 2 to build a piece. It then passed 135 times, and failed again on an overloaded machine.

**Cause.** A machine deals its pieces to whichever workers are free. In that run rank 3 built all eleven times, and rank 2 never. Trials of an update are dealt likewise. The product was sound.

**A wrong guess.** That a time-out had begun a second view. The run had one view.

**Fix.** The points `building`, `trying` and `tried` name a machine's first rank, and catch whichever of its workers comes first. The test kills that worker in the same place, and checks the same.

## The soak's agent grew from 63 to 73 MiB

**How it showed.** `test_a_short_soak` allows 8 MiB between its second quarter and its last. It has not failed again, so this cause is only likely.

**What was measured.** In a soak of 1,000 faults on four cores, a thread in the agent read the allocator's counts every 20 s.

| | A new agent | After 100 s or more |
| --- | --- | --- |
| Heap in use, MiB | 10.6 | 10.7 to 10.9 |
| Heap that is free and not given back, MiB | 2.0 | 7.0, where it stayed |
| Python's blocks | 245,000 | 265,000, of which some are a cache of 256 rings |
| Private memory, MiB | 37 | 44.5 |

So we found no leak. But resizes dismissed that agent three times, and each new one began small again. The samples ran from 62.5 to 73.4 MiB in all, which are the failure's two figures.
If one starts in the second quarter and lives to the end, the check takes its warming up for growth.

**Not mended.** The check is as it was, since each other base that we thought of is less strict. A failed soak now prints each sample's process id, data threads and kinds of memory, which tell a new process from a leak.
