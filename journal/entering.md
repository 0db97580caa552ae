# How a machine enters a sharded job

**The problem.** A sharded job waited for every new worker to start its program, even with `balance`. At the large target that is
a step or more for each of about 25 changes an hour. An unsharded job lets such a machine [follow](followers.md).

| Option | Outcome |
| --- | --- |
| Follow as other jobs do | A step's result is the new weights, 3 GiB. Some machine must keep them for each step by which the follower lags. A follower fetches them after the commit, so on its return it begins a quarter of a step late. Not built |
| Follow, and skip to the latest weights | A worker must run every pass, and a pass may read the weights. Not built |
| Leave the machine out of the view until it is ready | Its other workers would be lost with the one that died, and every rank would change. Not built |
| **Follow only until `join`. Then vote in one step, with no slot** | Kept |

A machine with no slot is needed only at the end of a step. It has the others' whole compute in which to fetch the state, and gets the
new weights as they do. So it is level at once, nobody keeps a result, and none of `member/following` has to know of pieces.
A step always lasts longer than one copy of the weights takes, since the gradients must leave first.

**What it did not hide.** [The proof](weights-from-everybody.md) and [compiling](warming-up.md) have since been mended. The code between `join` and the loop, and a first call that compiles, must fit into that one step, or the
step waits for the rest. The proof, which is one slot, comes after the body and so is added to the step. A machine that is merely late
is still waited for: gradients are freed as they leave, so covering it would make every machine compute the step again.

**Pieces come later.** Every machine sends to a piece's owner from its first slots on, so an owner that is still loading would hold them all up.
The first version seated the machine after one step. Its worker was not yet trusted, so the roll call took it for needy again, and it lost its slots for
a second step. It is now seated after two. A view between two steps costs a roll call, and no work.

**Faults can now overlap.** A test killed the workers of two of four machines, and lost a third, within four short steps. The job used to wait for each successor.
Now neither was trusted by the third fault, so one worker was left, and the job replayed. Waiting while half of the machines are new did not help, and was taken out: by the clock, such a
loss is as likely while the job waits. That try showed that a first step which does wait named no witness, and so was retried. That is mended.

**A machine that has lost one of several workers** keeps its pieces, and gets slots in proportion to the workers that it has left.

**A loss can cost more than two steps.** The gap is the part of the step that had run, the time-out, and the whole step again, since the other
machines have freed their gradients. At the very end of a 40 s step, with the default time-out of 10 s, that is 2.3 steps.

## Too few machines for the pieces

Only a new worker checked its memory, so after a halving the survivors fetched twice their share, and Linux killed them.

| Option | Outcome |
| --- | --- |
| Each agent checks its new placement, and halts | A pool would need somebody to start it again. A new machine knows no sizes until it has begun to fetch |
| Heartbeats carry the sizes | A new leader with all new machines has none, and neither has `replay` |
| **A commit records the sizes, and the roster takes no machines that they do not fit** | Kept. The job waits as for any machine, a notice leads to a save, and `replay` refuses before it starts the program |

A replay on several machines, or with pieces on disk, was not built.

## The figures

`experiments/entering_gaps.py`: six machines as processes on four cores of a busy host, slots that sleep, 32 MiB of weights, a start of 4 s, and a
time-out of 0.5 s. The faults strike 0.6 s into a step. Each figure is the longest gap between commits, in usual steps of five machines. Three runs of
each version, in turn.

| The longest gap when | Before | After |
| --- | --- | --- |
| A worker is killed | 3.96, 3.96, 3.91 | 1.51, 1.51, 1.49 |
| Its successor enters | It is in that gap | 1.09, 1.08, 1.08 |
| A machine is lost | 1.71, 1.78, 1.76 | 1.74, 1.74, 1.75 |
| A machine joins | 1.17, 1.07, 1.04 | 1.09, 1.11, 1.09 |

A machine that joins already started its program on invitation, and here its state comes in a moment. So that row shows no gain, only the proof's one slot.

Links were not capped, and the large target was not run.

## The checks

The simulator's `churn` loses workers, machines and half of the pool, in the middle of updates, moves and saves, with starts that last
many steps. Beside the checks of `shards`, it looks into the machines after each fault, and fails if the job goes back to a checkpoint although each piece
and two old workers were left. `entering` runs the followers' random faults on a sharded job. The first 40 seeds of `churn` found that votes
compared copies by their owner, which since [mending](placement.md) can have several copysets.
