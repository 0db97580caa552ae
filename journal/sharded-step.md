# A sharded step: the update comes before the commit

**The problem.** A machine needed 9 to 13 times its model's weights, so the optimizer's state had to be sharded. The first
design let holders update after the commit, and then spread the new weights.

| Option | What goes wrong |
| --- | --- |
| Update after the commit, and spread the weights in the pass | A fault in that phase leaves machines between two steps. The roll call, donors and checkpoints all assume that a worker has the state of one step |
| Spread them at the start of the next step | The pass sees old weights, so `evaluate`, exports and checkpoints are one step off |
| **Try the update before the commit, publish the weights, and repeat it in place afterwards** | The owner runs it twice |
| The same, but the owner keeps its trial's state | A third more memory for pieces, with three copies |

Only the third was built. The weights are then a result of the step like any other. The digest covers them, an abort costs a
retry, and after the commit a machine needs no other. A machine votes only when it has the state and sum of each piece that
it holds, so a new holder fetches while the step computes, and never has to catch up.

**What running it twice costs.** A machine updates `copies` shares of the state in place, and tries one. With
`experiments/sharded_step.py` (AdamW in NumPy on 64 Mi float32 weights, four machines, two copies), a machine spent 0.10 to 0.11 s
of processor time a step on trials, and 0.18 to 0.20 s on updates, in five runs. That is 6.3 ns for a tried element. At the large target's
1.6 billion weights on 25 machines, it would be 0.4 s of one core, in a step of about 40 s.

At a job's first step, and [when an owner is new](sharded-losses.md#trials-in-a-views-first-step), every holder tries the update. So a program whose update depends on its rank, or a
restored worker that has lost something, stops the job before a commit. At other steps the copies check each other afterwards.

**The agent deals the work.** A worker's run outlives an aborted attempt, while the next view may give its machine other
pieces. Had `update()` run the trials itself, every new placement would have run the bodies again. So `update()` only leaves the
function, and the agent sends pieces to workers that wait for the commit. For the same reason the agent computes the norm.

**What was left out counts as +0.** Skipping such a leaf would be the same as adding -0, and a sum of -0 would then differ in
its sign from that of a program that contributes zeros.

**The weights, once for a machine.** The agent has the new weights in shared memory anyway, so workers map those pages over
their arrays. All processes' memory, with 256 MiB of weights, in one run each:

| | Each worker copies | Workers map | Not sharded |
| --- | --- | --- | --- |
| One machine of four workers | 3,630 MiB | 2,723 MiB | |
| Four machines of one | 6,359 MiB | 5,186 MiB | 9,127 MiB |

That memory cannot be pooled, since a forked child may keep its mapping. In small pages it cost an agent 1.1 million faults and
16.9 s of processor time in 16 steps, and in huge pages 50,000 faults and 13.3 to 13.8 s. The unsharded agent took 9.7 to 10.4 s.
With no compute to hide behind, four machines on four shared cores took 1.8 to 1.9 s for a sharded step, and 1.1 s for a plain one.

**A lone survivor** waits ahead of the others' replay, and so can update no piece. If it is its machine's only worker, that
machine has no seat in the view, and gets one at the next commit.

**No followers.** A follower holds no pieces, so each machine that fell behind and came back would move its share twice.
A sharded job with `balance` moves slots, but waits for a late machine. It [no longer waits for a new one](entering.md).

**Checkpoints.** With a shared folder, each owner writes its pieces from where they lie. If the commit comes first, the update
makes a copy of a piece that is still being written, so the step never waits for a disk. With no shared folder there were two ways:

| Option | |
| --- | --- |
| Each holder keeps its pieces on its own disk | No step waits. But no folder has a whole checkpoint, so the leader, pruning, `verify`, `fork` and `load_state` would all have to work across folders. Not built |
| **Each of the three writers fetches all pieces** | A folder is a checkpoint, as before. The step waits for the whole state to cross one link |

The second is also what follows a failed try in shares. A writer stops holding up the vote after half a deadline without progress on its disk.
