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

## Slots in the first step

The first two changes alone did not shorten that step in the stand-in: 90 s. Its weights are small, so its newcomers were [entrants](entrants.md) with slots, and the trace showed two costs of those.
The proof came after the norm, and took 6 s. And the entrant's small subtrees come first in the sums, so the others waited 14 s for room. The large target had neither, since its entrants were ruled out by their size.

Both now follow one rule. A sharded entrant has slots only if the busiest machine then has so many fewer that it pays for the proof, and for a quarter of the entry's time, which may be guessed wrong.
Where memory limits the width, it gets only whole subtrees of that width, which come late. So a lone newcomer mostly has none, and a pool that doubles uses its newcomers at once, whatever its size.

`experiments/mass_arrival.py` adds 16 real agents to 16, with 16 MiB of weights. Steps took 7.2 s before, 5.5 s as they entered, and then 4.5 s. The earlier source gave 7.1, 5.6 and 4.2 s, and the same chain of digests. Each is one run.

## Measured in the stand-in

Six machines, 50 million parameters, a clock of 4 and two copies, on four cores of a busy host. One machine is lost, and returns. Seconds are the target's, each row is one run, and other changes lie between the rows. Both had the same digest.

| | A plain step of five | The newcomer's first | Its second | Its third, in which it gets pieces | Its fourth |
| --- | --- | --- | --- | --- | --- |
| From everybody, with slots | 66.8 | 79.5 | 62.0 | 75.3 | 63.1 |
| And the rule for slots | 63.4 | 70.1 | 60.0 | 69.0 | 57.7 |

So an entry still costs a tenth of a step there, where each of five donors gives a fifth of the weights on a full link. No entry was timed at the target's size.

**Its pieces still slow one step,** by 9 s here. They are two vectors here, and 0.6 at the target, which is about what a link can carry before the first gradients leave. Not built: giving it pieces in its idle first step, as a holder that owns none.
When a pool doubles, that would leave some pieces only with workers that are not yet trusted.
