# A pool chooses how often it saves

**The problem.** The period was 300 s for all jobs. The large target goes back to a checkpoint about three times in a bad hour, and each time lost half a period more than it had to.

**The rule.** A job that saves every T, at a cost of C, and goes back once in M, loses C / T + T / 2M. So T is the root of 2CM, rounded to whole steps, and 300 s at most.

| | Taken as | Why |
| --- | --- | --- |
| M | The job's running time and half an hour, over one more than the checkpoints that it has gone back to | It is in the ledger, so a new leader knows it. A user's own resumes count too |
| C | Half the [pause](pauses.md), the time for which shares held votes beyond a step, and a fifth of the writing time, up to one step | Both fractions are fitted to one real run, below. A pause includes the last update |
| | The least of the last three, and 0.25 s at least | Faults only add to it. The floor keeps a small job to one save in 30 s, until it has gone back |

With steps of 55 s and a pause of 8 s, that is every third step for a write of 25 s, and every fourth for one of 55 s or more.

**A wrong guess.** The writing time first counted for 2%, and step 1's save was not measured. A pool of 26 real machines then saved in four of its first five steps, with writes of 45 to 55 s.
Slots began at 4.5 to 8.4 s, for 2.5 s with no pause. With their waits they took 47 to 51 s in the first two steps, for 38.5 s of compute. So a save cost 10 to 15 s, where the rule had about 3.
That run had no calm step without a save, so the figure is an estimate.

**Options that lost.**

| Option | Why not |
| --- | --- |
| The difference between a step that saves and one that does not | Calm steps on real machines ran from 57 to 74 s, which is more than a save costs, and a pool's size keeps changing |
| All writing time beyond a step | Built first. Once shares were set aside, a store that took 100 s held nobody up, but would have set the longest period |
| The mean of three saves | Built first. One cold save then sets the period for three |

**What it does not know.** The half hour is real time. So benchmarks with a faster clock give `--checkpoint-every` themselves.
