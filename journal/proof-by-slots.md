# Proving a resume on single slots

**Status: not built.** A resume still [replays at least one whole step](proofs.md).

**The problem.** A replayed step of the large target takes over a minute. If the program, its libraries and every piece's digest are unchanged, could the workers repeat one slot each, and go on from a checkpoint of the last state?
That was to be allowed only if it caught every mistake that the replay catches.

**It cannot.** Equal digests show that the bytes are those that were saved. The replay shows something else: that those bytes are all that the program needs.
A slot tests that for the forward and backward passes alone. But of the 15 faulty programs that led to the replay, 7 were stopped only by the state after the update.
A learning rate or a counter outside `state` changes no slot's bits, and is reset alike on all ranks, so no later comparison of ranks finds it. To test the update and the pass takes a step's true sums, and those take all its slots.

| Option | Why not |
| --- | --- |
| Single slots, and no update | It misses those 7 of 15, and the job would end with exit 0 and another model |
| Trust the search for data outside `state`, if that has found none | It is a guess, and here a wrong guess would cost a value |
| Trust a pool that has lately taken a machine in | That tests the program as it was then. A variable that was first set later is held by every old worker, and by no new one |
| Rehearse a step of a few slots on the old workers and again on the new | The pass would run with false results, and the new workers would then have to start again |
| Save a step's sums beside the checkpoint before it, and replay with those and one slot | It does test the update and the pass. It needs a new kind of stored data, a seventh more bytes for each save, and a step whose sums come from no slot. It still misses data that only another slot uses |

**What it could gain,** by arithmetic. Only a checkpoint of the very last state is a step better, so it is one step for each loss of all machines with notice, and about half a step for one without.
It is nothing where the store takes longer than a step over a save, as that of our real machines did. The newest checkpoint is then always behind, and the steps since must be computed again in any case.

The last option is the one to build, if replays come to matter: with the sums of every step, it would shorten all replayed steps and not only the proof.
