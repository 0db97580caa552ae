# What a survivor's replay costs, and one way to catch up

## The problem

By `matched-passes.md`, a kill in a job of two costs all the compute since the last checkpoint, on one worker. At the defaults that is about five minutes, even under `balance`.

| Option | Outcome |
| --- | --- |
| Save sooner in such a job | Kept. It changes only when a checkpoint is due, so it cannot weaken the rule |
| The survivor goes on while the newcomer replays | Not built. Each then computes all slots at the same speed, so the newcomer never catches up. It needs every result since it began, and a result is as large as the model |
| A third process replays, up to the step at which the newcomer got its copy | Not built. Nobody waits, but it needs one more worker's memory and device |
| Each agent keeps a matched state in memory | Not built. It is a whole state for each machine, which the recording was deleted for |
| Replay at the end under `balance` | It runs the rest of the job twice |

The interval is 50 times what the last checkpoint took, from its request to its last writer's answer. It is at least a twentieth of `--checkpoint-every`, and at most all of it.
The step's usual compute is [left out of that time](donors.md#under-churn). A job with checkpoints of 6 s gains nothing.

## Measured

`experiments/survivor_cost.py`, with two workers, 32 MiB, steps of about 32 ms and the default interval. Each cell is one run, and six or ten ran at once on a machine with a load of 60 to 80 on 32 cores.
All runs of one length ended in the same digest.

| Kill at step | Longest gap before | With a floor of 30 s | Now, with 15 s | The same three under `balance` |
| --- | --- | --- | --- | --- |
| 2,000 | 96 s | 23 s | 22 s | 96, 19 and 3 s |
| 3,000 | 144 s | 28 s | 22 s | 145, 22 and 4 s |
| 6,000 | not run | 24 s | 16 s | not run, 28 and 11 s |

A gap depends mostly on where in the interval the kill falls, so the short ones under `balance` are luck. The floor was halved since a job in its first 30 s gained nothing.
In the two longest runs at 30 s, each checkpoint added 0.06 to 0.22 s to the six steps around it. Every 15 s, that would be 0.4 to 1.5% of the job.
Their ledgers also showed a needless self-test (`bugs/self-test-after-survivors-replay.md`).
The wait under `balance` is shorter, and is still there.

## One way to catch up: a design, not built

`docs/invariants.md` lists five ways. They differ in three answers, which can be data.

1. **The worker is the unit.** The leader knows three facts of each: the step of its state, the step at which it got that state, and its trust. `View.ahead`, `survivor`, `behind` and `needy`, and `Directive.following`, all follow from these.
2. **One function deals the slots** of a step among the trusted workers that are at that step. A survivor is ahead and a follower is behind, so neither gets any, with no special case.
3. **One function chooses the step to run.** It is the lowest step that a worker needs and whose results nobody has kept, or else the cursor. A replay is the case in which that lies below the cursor. `balance` only says whether to wait for a worker that is behind.
4. **One function chooses a newcomer's state:** the newest with which two workers will have run every pass since `Matching.upto`. For a lone survivor that is the checkpoint.
   Today, under `balance`, its newcomer first copies the state and proves itself, and is then restarted to replay. That start is wasted.
5. **One proof:** slot 0 of a committed step, and then one digest of the state. The witness goes, since a newcomer can begin one step back. A trial is "all are new", and the self-test "one is".

`Matching` stays as it is, and so does the referee's separate account.

Build 1 and 2 first, under today's tests, since they change no behaviour. Then 4, then 3, then 5.
Two things are hard. A `Group`'s results must be kept for followers, which today they are not. And a step function that takes only its own rank's part can neither follow nor stand in, so it still needs the restart of all.
