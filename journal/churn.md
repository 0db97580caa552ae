# A bad hour on one host

**The problem.** Each way of coming and going had been tested alone. Nobody had played 25 of them in a row, or asked what the peers make of that.
`benchmarks/churn.py` does. [Performance](../docs/performance.md#a-bad-hour) has the method and the main figures.

## The benchmark's choices

| Choice | Why |
| --- | --- |
| A lost machine is frozen, and killed later | A kill closes its sockets, which tells everybody at once. A preempted machine only falls silent |
| Retries and replays are counted from the slots that the program begins | The same count serves every system. A cover or a proof shows as a fraction of a step |
| A step is charged to the worst change during it | Charging it to the last change gave the loss of all machines to a later join |
| Each system is held against its own fixed pool, scaled to the mean size | A machine counts from its command's start to the end of its notice, so no system can reach 100% |
| torchft heals before the step, and keeps its long join time-out | At first a newcomer had no slots, waited a whole step in the all-reduce, and timed out for ever. That was the benchmark's fault |
| FSDP2 saves every step, and ends its step on SIGTERM | That is the best that a user could write. At this size a save is nearly free, as is torchft's healing, and so is samestep's copy of the state |

## What it found: starts that never end

Two machines came, three more 7 s later, and none had a slot for 20 s. Any change of the pool changed the ranks or the world size that the newcomers
had been invited with, so each began the program again. And those that were ready waited for the last. Machines that come faster than a program starts would never enter.

| Option | Outcome |
| --- | --- |
| Keep each invitation's rank free | Ranks are contiguous, so a loss must renumber. Not built |
| Ignore only the world size | A loss would still restart all. Not built |
| **In a pool, a starting worker may take any rank but 0, and each enters when it is ready** | Kept. Survivors already change their ranks after reading RANK |

The test then showed that a heir to the first place began again as rank 0. A survivor now takes that place. `tardy` spares are deleted.

| Sharded, side by side | Seed 101 | 102, on a busy host | 103 |
| --- | --- | --- | --- |
| Steps before | 53 | 33 | 49 |
| After | 54 | 48 | 51 |

So the gain is within the noise where a start is quick. The second seed suggests more where it is slow, but is one run.

## Retried and replayed, in steps

| Seeds 101, 102, 103 | Sharded | Unsharded | torchft |
| --- | --- | --- | --- |
| Retried at joins | 0.10, 0.07, 0.14 | 0, 0, 0.03 | 0, 0, 0 |
| At leaves with 120 s | none came, 0.07, 0.01 | none came, 0, 0 | none came, 0, 0 |
| At 4, 3 and 4 leaves with 30 s | 0.53, 1.08, 0.44 | 1.39, 2.03, 1.33 | 0.87, 0.97, 0 |
| At 7, 1 and 3 unwarned losses | 4.96, 0.56, 2.28 | 3.35, 0.57, 2.61 | 4.87, 1.00, 2.79 |
| Replayed when all go | 4, 1, 1 | 7, 1, 1 | 1, 0, 0 |
| Replayed otherwise | 0, 0, 0 | 0.19, 8.30, 0.13 | 0, 0, 0 |

The sharded job's fractions at joins are of the size of the newcomers' proofs.

## Not mended

The runs' logs were not kept, so the causes below are guesses unless they say otherwise.

- **An unsharded job does worse than a sharded one,** though it can cover. Its newcomers follow for some steps, and a checkpoint is put off while they do.
  That would explain a replay of 7 steps with a checkpoint due every 3.
- **One unsharded run replayed 8 steps at a leave with a short notice,** on the busy host. It may have been left with one trusted worker. The sharded job did the like before the mend.
- **A leaver's share of a checkpoint is lost** even with a long notice, and the checkpoint is tried again. The logs of earlier runs show this.
- **A leaver with no heir goes at the first step's end,** however long its notice. With 120 s that gives up about two steps of its work.
- **The self-test follows the loss of all machines,** as earlier logs show. It retries a step and waits for one worker's start.
- **An unwarned loss** costs the elapsed part, the time-out and the step again. The time-out here is half a step, where the large target's is a quarter.
- **torchrun closed its rendezvous** in two runs of three, after which every new agent failed. The cause was not found, and a supervisor that took a new id might go on.

On four cores of a host with a load of 70, a start took 20 s or more, and three runs made 17% to 38% of a fixed pool's steps. One had the pool's own coordinators, and
lost their majority twice. Those runs too had the right bits, with nobody stepping in.
