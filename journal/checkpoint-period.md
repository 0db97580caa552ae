# A pool chooses how often it saves

**The problem.** The period was 300 s for all jobs. The large target goes back to a checkpoint about three times in a bad hour, and each time lost half a period more than it had to.

**The rule.** A job that saves every T, at a cost of C, and goes back once in M, loses C / T + T / 2M. So T is the root of 2CM, rounded to whole steps, and 300 s at most.

| | Taken as | Why |
| --- | --- | --- |
| M | The job's running time and half an hour, over one more than the checkpoints that it has gone back to | It is in the ledger, so a new leader knows it. A user's own resumes count too |
| C | Half the [pause](pauses.md), the time for which shares held votes beyond a step, and 2% of the writing time | The two fractions are guesses. A pause includes the last update, which took 3 to 6.6 s on 32 real machines |
| | The least of the last three, without step 1's, and 0.25 s at least | Faults only add to it. The floor keeps a small job to one save in 30 s, until it has gone back |

With steps of 55 s, a pause of 8 s and a write of 25 s, that is every second step, and with a write of 100 s every third. After two hours with no loss it is every fifth.

**Options that lost.** None was run on a pool.

| Option | Why not |
| --- | --- |
| The difference between a step that saves and one that does not | Calm steps on real machines ran from 57 to 74 s, and the cost is about 5 |
| All writing time beyond a step | Built first. Once shares were set aside, a store that took 100 s held nobody up, but would have set the longest period |
| The mean of three saves | Built first. One cold save then sets the period for three |

**What it does not know.** The half hour is real time. So benchmarks with a faster clock give `--checkpoint-every` themselves.
