# What a change costs when steps are long

**The problem.** In [the large target's second run](large-target.md) a step with a join took 517 s, and a replay began three steps too early, on 27 of 32 machines.
In a bad hour nearly every second step meets a change. No test had shown any of this: their steps were far shorter than a deadline, and their small states were compared at every step.
`tests/simulation/test_long_step_stories.py` now has a pool with the default deadline and steps of 100 s. Each row below has a story there, which failed first.

| How it showed | Cause | Now |
| --- | --- | --- |
| Two retries at a join | A machine that enters has no slot and no piece, so nothing moves on it for the whole step. Its wait made any rank late that stayed busy for 60 s | A machine with no slots shows no lag. A sharded rank is late only once nothing has moved on its own machine for a deadline |
| No gradient for the first 45 s of that step, in the machines' memory logs | All 15 were donors, with no room beside their snapshots. One would have held all up too, since slots are summed in order | One donor for each zone, which has no slots in that step |
| A replay from checkpoint 2, beside one of step 5 | A replay must reach a recorded state. A large state was recorded only every 64 steps, and at checkpoints. So each checkpoint became usable only with the next | The step after a checkpoint records its state, in every job |
| Five spares in that replay | The pool began after 2 s without an arrival, and grew only at new steps | It waits a tenth of a step, up to a time-out. A sharded pool also grows between replayed steps |

These were found by reading the code for a bad hour, and the real run did not meet them.

| What would happen | Now |
| --- | --- |
| A second change made a newcomer needy again after its first step. It lost its slots, and a donor made a snapshot for nothing | It keeps its slots. It still gets pieces only once it is trusted |
| The witness computed slot 0 after its own slots, while all waited for its pieces | The machine that has slot 0 is the witness |
| A notice that ran out while pieces moved ended the next step too | A leaver gives only pieces that no other has, and those go first. It still stays until the copies are whole |
| A step was given up to keep a quarter of a step for the hand-over, which is nearly all of a 30 s notice | A tenth is kept, for the pass, if the others have every piece |
| At a notice to all, the checkpoint began only after the step's votes | It begins at once, beside the compute |
| After one lost share, three machines each fetched all 18 GiB while the step waited | A sharded job tries shares three times first |
| A vote that waited 20 s for the store was taken for a stall, before the 30 s after which the checkpoint is given up | That wait counts as progress |
| A piece that came during a roll call stayed, outside the memory's plan (`churn`, seed 1120) | It is dropped |

**Our wrong guess** was that the donors missed the deadline. They wait for room, and so are never blamed. The logs show all 15 computing from the 50th second on.

## What a resting donor gained

Donors now [lend their weights](lent-weights.md), and none rests.

`experiments/long_steps.py` runs the large target's program with 20 million parameters, on links of 200 Mbit/s and six cores of a busy host. A usual step takes about 9 s, and a copy
of the weights 1.6 s. At the target that copy is a far larger part of a step. The versions ran in turn.

| The step in which | Before, s | After, s |
| --- | --- | --- |
| 2 machines enter beside 6 | 10.9, 10.7, 10.4 | 11.5, 11.2, 10.9 |
| They get their pieces | 14.5, 13.0, 14.1 | 12.9, 12.4, 13.2 |
| 3 enter beside 15, with 136 slots. One run, with equal digests | 11.2 | 9.0 |

So with five others, resting loses a little. In an earlier pair on 15 machines we did not note when they entered, and the longest steps were 10.6 and 10.3 s. So the gain there is not well shown.
The old version missed no deadline in the runs whose faults we listed, so only the simulator shows that mend. After a notice to all, both replayed one step. The other changes were not timed.

## Options that lost

| Option | Why not |
| --- | --- |
| A deadline of a few usual steps | A hung rank would cost minutes, and the first step has no measure |
| Progress as the rule for all jobs | An unsharded retry keeps every rank's work, so there is little to gain |
| A donor always rests | With few machines or slots that costs more than the copy. It rests only if it is short of room, and four others have the state |
| A snapshot that maps the agent's own weights | It was not built. [Loans](lent-weights.md) have since taken the place of snapshots |
| Go on with the step until any notice runs out | With 30 s of notice and a step of 80 s, that saves 65 s three times in eight, and wastes 30 s otherwise |

## The checkpoint's interval

A checkpoint added about 12 s to a step in the real run. A bad hour needs one about 0.8 times: when all or half go unwarned, or six take a piece with them.
Young's rule, the root of twice the cost times the time between such faults, gives about 330 s. So the default of 300 s stays.

## What is left

- An unwarned loss, or a notice shorter than the rest of the step, still costs all of the step that had run.
- If all go before the step can end, nothing is saved, and the job replays from its periodic checkpoint. A checkpoint at the cursor has no step to prove it.
- The step that gives newcomers their pieces is slower, since the pieces share the links with the gradients.
- None of this had run at full size when it was written.
