# What a fault costs the running step of a sharded job

**Status: built for jobs with memory to spare. The large target has none, so there a loss still costs the step's elapsed part and the time-out.**
Paths are under `src/samestep/protocol/`.

## The problem

Agents freed each subtree as it left. So every new attempt began the step again on all machines, even if nothing was lost, as with a new leader.
In two bad hours of `benchmarks/churn.py`, eight unwarned losses repeated 0.3 to 1.0 steps each, and left gaps of 1.5 to 3.2 steps. Seven short notices repeated 0.5 steps in all.

## What each kind of fault costs

`experiments/sharded_losses.py` strikes one of eight simulated machines 3, 10 and 16 s into a step of 20 s and 64 slots. Bytes are free there.
Each cell has the seconds that the step gains, and in brackets the slots that the others repeat. Five seconds are the two further slots that some of seven machines must take.

| Fault | Before | Now, short of memory | Now, with room |
| --- | --- | --- | --- |
| A machine is killed | 17, 24, 30 (19 to 49) | 10, 18, 23 (14 to 49) | 5, 5, 5 (0) |
| It falls silent | 17, 24, 30 (25 to 56) | The same | 5, 5, 10 (0) |
| It has 3 s of notice | 10, 18, 23 (14 to 49) | The same | 5, 5, 5 (0) |
| A worker is killed | 10, 15, 23 (14 to 49) | The same | 5, 5, 5 (0) |
| A worker hangs | 206, 211, 216 (60 to 86) | 45, 45, 45 (30 to 56) | 25, 25, 25 (0) |
| A link is reset | 5, 13, 18 (14 to 49) | Not run again | 0, 0, 0 (0) |

"Before" is short of memory, which made no difference to a fault then. The middle column has the second and third changes below, and the last column adds the first.

## Senders keep their subtrees

An unsharded job's sums begin anew at each dealing, from contributions that agents keep. A sharded job now does the same, if a whole step's subtrees fit without narrowing the width (`Budget.keeping`).
A machine whose subtrees outgrow that frees them all, and begins again as before.

- Holders change only in a view. So the roll call keeps the list of machines, and leaves the lost or leaving ones `behind` (`leader/recovery/begun_step.py`). Their pieces get new holders at once.
- The survivors' ranks and slots stay. The turns are dealt before the first wave, and a wave deals only the lost slots. Workers linger in their loop, as unsharded ones do.
- The change after the step drops the lost machine, and does not count as a second fault.

Every leaf of a committed sum is then a voter's, whose weights were compared in that step. And whatever voids a step's results, as a doubt or a whole audit does, ends the kept runs too. So no rule for audits was needed.

With `round_sums`, three copies and nine slots a machine, the budget keeps up to 450 million bfloat16 parameters on 32 machines of 15.68 GiB, and 1.9 billion on machines of 64 GiB.

**What failed.** The room was first taken from what the budget had left over. That was always nothing, since a checkpoint's batches take all that is ample.

### On real processes

`python benchmarks/churn.py --seeds 701 702 --systems sharded --each`, once before and once after, on four cores of a busy host. All four runs had a fixed pool's bits.
The later code also has other changes, to saves, resumes and entries. So only the first two rows are this change's, and their slots include the lost machines' own.

| Seeds 701 and 702 | Before | After |
| --- | --- | --- |
| Steps' worth of slots repeated at their three and five unwarned losses | 3.05, 3.98 | 0.29, 1.29 |
| Those losses' gaps beyond a usual step, in steps | 5.2, 4.7 | 0.7, 1.7 |
| Steps in the hour | 49, 54 | 58, 55 |
| Share of a fixed pool | 63%, 69% | 78%, 73% |

**The aim of 80% is missed,** and torchft was not run. The worst loss left came in a step in which a machine entered.
The simulator shows that too: the entrant is needy in the new view as well, so its donors leave their runs, and the witness may change. That is not mended.
The short notices gained nothing that shows: they repeated 0.46 steps before, and 0.64 after.

## Options that lost

These are argued from the timeline of a calm step on 32 real machines: subtrees end at about 7, 23 and 39 s, each takes about 8 s to send, and the commit comes at 63 s.
There a silent loss costs 42 s on average, and a bad hour has about four that leave every piece.

| Option | Gain for each loss | Why not |
| --- | --- | --- |
| Owners keep their sums, as [first designed](roles-and-dealings.md#dealings) | None | The lost owner's pieces need every slot again, and compute sets the time. It would serve a new leader or a notice, which cost about 20 s of that hour |
| That, and a run computes again only the slots that had left | About 10 s | A body would see a slot twice. Owners would hold up to 35 nodes around the holes, where 6 are planned. Their sums would have leaves of a machine whose weights were never compared |
| Senders keep their subtrees on disk | About 20 s | Three vectors must be sent again, which takes nearly as long as to compute them. And every calm step would write 9.6 GB, so a slowdown of 2% would cancel the gain |
| Drop a silent holder after two heartbeats | 8 s | A stall of a few seconds would throw the step away, and the machine would have to enter again |

## A dead holder is not waited for

A killed machine's connections close, which ends the attempt at once. But the roll call then waited the whole time-out for its answer.
Now a member is given up after two missed heartbeats if a peer's connection to it has failed, and the others have every piece (`leader/recovery/dead_holders.py`).

**A wrong guess:** that this would serve the bad hour. Its machines freeze, and close nothing, so they still get the time-out. It serves a crashed or killed agent.

## A hung worker

It had to miss two deadlines, of 60 and 120 s, and the first miss retried the step for nothing. With `balance` it is now replaced once the step is a whole step late, most machines wait,
and nothing has moved on its own for the time-out (`leader/membership/hung_holders.py`). That happens once in a step, and doubles both limits, so a slot that is long on any machine costs one worker.
Passes, evaluations and new workers are left to the deadlines. So are workers that are at work, and rank 0's machine, since [a long slot cost a pass](bugs/a-long-slot-was-taken-for-a-hang.md).

A machine that is slow but moves is still waited for, until the pace gives it fewer slots. At a half and a quarter of the usual speed that took two slow steps, and steps then took 23 s.
At a tenth, a simulated slot was silent for longer than the time-out. That machine was replaced, came back as slow, and was replaced again before the pace had learnt of it. So each machine is now replaced only once, until the patience has worn off.
To take its slots and leave it its vote was not built.

## Trials in a view's first step

Every holder tried the update there, in case an owner was new, which is three times the usual trial. Under churn most steps are the first of a view.
On 32 real machines the usual trial ended 1 to 2 s after the norm on the median machine, and 3 to 5 s after it on the slowest, whose vote the commit awaits.

Now a holder tries another's piece only if that owner has yet to update any since its workers came (`Pieces.doubted`). A new holder that owns none tries all of its own. So a loss, a departure and an entry
cost no further trial, and a seating only those of the newcomer's pieces. After a restore all are new, as before. The tests count the trials, and no step was timed.

## A loss halved the width

On 26 real machines a step took 81 s. After one was lost, the next two took 126 and 99 s. The ledger showed that [the mended placement](placement.md) had given its fullest machine 1.2 even shares, which left the budget no room for width 4.
So every machine sent six subtrees for three or four, in every later step. How much of those seconds that explains was not measured.

Now the leader also mends with 1.13, 1.08 and 1.03 shares, and takes the loosest placement that has the greatest width (`even_enough`). These are 146 changes in seven bad hours, with that job's own pieces and sizes.
`experiments/placement_widths.py` does the same with equal pieces, and gives 88% and 94%.

| | Always 1.2 | Now |
| --- | --- | --- |
| Placements with width 4 | 82% | 93% |
| The same in the view's first step, in which machines keep what they give away | 71% | 84% |
| The most that one machine fetches, on average | 1.44 GiB | 1.43 GiB |
| The chance that six machines take a piece with them, estimated from the copysets | 13% | 13% |

It helps from 23 to about 26 machines. A single such placement has up to twice the copysets, and takes the leader 0.1 s.

## Tests

`tests/simulation/test_sharded_loss_stories.py` counts slots and seconds, also for an owner that wakes too late, and catches a run that goes on after its subtrees were freed.
The scenario `sums` adds bursts, lost votes, notices, audits, and machines with room for only a part. `tests/interface/test_kept_subtrees.py` kills and stops a real worker.
