# A sharded newcomer reads from everybody, and proves itself first

**The problem.** [A machine that enters](entering.md) a sharded job has no slot in its first step, so that nobody waits for it. In the large job's stand-in that step still took 92 of the target's seconds, for 74.

| Cause | Change |
| --- | --- |
| One donor sent a whole vector, 10.7 s of a link that its own gradients nearly fill. Seven newcomers burdened seven donors | Up to 16 donors of a zone give one copy together. The newcomers pass it on through their two trees, while their links are idle |
| The proof ran after the step function, which waits for the norm. So it began when the others had ended, and a first call that compiles did too | A worker that has no slot proves itself first |

One donor makes the list, since headers and carried data may differ between ranks. Another says which of the blocks it lacks, and those come from the first.
Each block is checked against that list, so the copy is the same whoever gave it.

In `test_block_stories.py` each of 16 donors gives exactly a sixteenth, for 1 to 16 newcomers, and all have the state within 1.3 times one copy's time.

| Option | Why not |
| --- | --- |
| Every newcomer reads from every donor | Sixteen newcomers would cost each of sixteen donors a whole vector |
| The same for an unsharded job | Each donor would copy its state, where a sharded one only names its blocks |
| A worker with slots proves itself first too | The proof may need a result that awaits those slots |
