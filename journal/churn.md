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

## The first measurement

Each system had six cores of a machine that ran nothing else, though its host was busy during seed 102. Retries and replays are in steps.

| Seeds 101, 102, 103 | Sharded | Unsharded | torchft |
| --- | --- | --- | --- |
| Steps | 54, 48, 51 | 48, 29, 48 | 58, 55, 54 |
| Of a fixed pool | 67%, 59%, 66% | 57%, 34%, 58% | 68%, 64%, 65% |
| Retried at joins | 0.10, 0.07, 0.14 | 0, 0, 0.03 | 0, 0, 0 |
| At leaves with 120 s | none came, 0.07, 0.01 | none came, 0, 0 | none came, 0, 0 |
| At 4, 3 and 4 leaves with 30 s | 0.53, 1.08, 0.44 | 1.39, 2.03, 1.33 | 0.87, 0.97, 0 |
| At 7, 1 and 3 unwarned losses | 4.96, 0.56, 2.28 | 3.35, 0.57, 2.61 | 4.87, 1.00, 2.79 |
| Replayed when all go | 4, 1, 1 | 7, 1, 1 | 1, 0, 0 |
| Replayed otherwise | 0, 0, 0 | 0.19, 8.30, 0.13 | 0, 0, 0 |

The sharded job's fractions at joins are of the size of the newcomers' proofs.

## What the logs showed

Seed 102 was played again with its logs kept, and the unsharded job again replayed nine steps at a leave. **Our guess had been a lone trusted worker, which was only the last link.**
The pool had stopped growing, so two machines worked beside idle spares.

| Mend | What it gains by itself |
| --- | --- |
| [A view that loses a machine takes every ready spare](bugs/pool-stops-growing-under-churn.md) | In its test, five machines where there were three |
| [Passes are matched while a machine follows](bugs/followers-match-no-pass.md) | No replay when all but one of the older workers go |
| [A leaver ends its share of a checkpoint](bugs/leaver-takes-its-share-away.md) | That checkpoint counts |
| [A leaver uses a long notice](bugs/long-notice-goes-unused.md) | Up to three steps of one machine's work. Here it is one at most |
| [No self-test after a newcomer's proof](bugs/self-test-after-loss-of-all.md) | A worker's start and a retry, when all have gone |

None was timed by itself.

## The second measurement

[Its steps](../docs/performance.md#a-bad-hour) are fewer than the first's, and so are torchft's in one seed. **It shows no gain, and cannot show a loss either:** the seeds differ, the host was far busier, and old and new were not run in turn.
The code had these mends and [most of those for long steps](long-steps.md).

| Seeds 201, 202, 203 | Sharded | Unsharded | torchft |
| --- | --- | --- | --- |
| Retried at joins | 0.06, 0.01, 0.25 | 0, 0.01, 0.03 | 0, 0, 0 |
| At 5, 6 and 3 leaves with 120 s | 0.05, 0.07, 0.03 | 0, 0, 0.01 | 0, 0, 0 |
| At 3, 6 and 3 leaves with 30 s | 1.31, 1.20, 0.60 | 0.11, 1.67, 0.68 | 0.96, 1.00, 0 |
| At 4, 3 and 5 unwarned losses | 1.90, 2.40, 2.47 | 2.45, 1.87, 1.07 | 2.52, 2.72, 3.79 |
| Replayed when all go | 2.93, 4, 4 | 14.78, 8.64, 3 | 0, 1, 1 |
| Replayed otherwise | 0, 0, 0 | 0.11, 0.07, 0.08 | 0, 0, 0 |

The logs of seeds 201 and 202 have no lost share and no self-test. The loss of all is now where samestep is furthest behind torchft.

`churn_machine.py` was also run by its command line, before these mends: four local machines, a clock 20 times faster, and `large_job.py` at two million parameters. It needed no change.
Of the seeds from 1 to 59, only ten keep the 15 machines that the large target needs, until and after the loss of all.

## Not mended

- **[Followers put an unsharded job's checkpoints off](bugs/followers-put-checkpoints-off.md).** The benchmark leaves `--deadline` at 60 s, which on its clock is 20 steps.
- **[An unsharded replay is slow under churn](bugs/unsharded-replay-takes-no-machine.md).** It takes machines in only at a loss. In seed 201 half went during it, and it began again from its checkpoint.
- **An unwarned loss** costs the elapsed part, the time-out and the step again. The time-out here is half a step, where the large target's is a quarter.
- **torchrun closed its rendezvous** in two runs of three, after which every new agent failed. The cause was not found, and a supervisor that took a new id might go on.

On four cores of a host with a load of 70, a start took 20 s or more, and three runs made 17% to 38% of a fixed pool's steps. One had the pool's own coordinators, and
lost their majority twice. Those runs too had the right bits, with nobody stepping in.
