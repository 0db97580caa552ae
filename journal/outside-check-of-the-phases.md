# The outside check of a sharded job's phases

Subtrees now outlive a fault, saves begin in a pause, pieces enter a view once, and differences are decoded early. Each adds a moment at which a machine can die, and most last milliseconds.
Faults at random times seldom hit those, and do not show whether they did. So an independent test struck each phase on purpose, on real processes.

## The method

[The program](experiments/phases/strike.py) runs a pool with three coordinators and a shared folder on one host. A hook in the agent or the worker stops its own process at the n-th call of one function, and names the machine and the step.
The whole machine is then killed or frozen, and a new one comes. A frozen one wakes two steps later, in a job that has gone on. The machine time-out was 4 s, and a notice 3 s.

| Phase | The process stops | Kills | Freezes |
| --- | --- | --- | --- |
| Slots | Between two gradients of a slot | 4 | 3 |
| Sums travel | As an owner receives a subtree | 5 | 4 |
| Between the norm and the vote | As a tried update comes back | 6 | 3 |
| | As a difference is decoded early | 2 | 3 |
| | As the vote is made | 3 | 3 |
| After the commit | As the agent hears of it | 3 | 3 |
| | After a piece's update in place | 3 | 3 |
| | Between two differences that it applies | 5 | 2 |
| The pause before a save | As the request comes | 4 | 4 |
| A save | As a batch of pieces goes to the disk | 3 | 4 |
| | With its share written, and not reported | 3 | 2 |
| | As it is to join the shares | 4 | 2 |
| | As a batch goes to the disk, after a notice to all | 1 | 1 |
| A resume, after the loss of all | As it reads a piece | 7 | 4 |
| | In a replayed slot | 4 | 3 |
| A hand-over, when all but two have notice | As a leaver gives a piece | 2 | 3 |
| | As a member asks for one | 2 | 5 |

Fourteen more strikes killed or stopped only that process, or stalled its machine for 1 to 4.5 s. In 42 of all 127, a second fault came as a survivor asked for a piece:
that machine was killed or frozen (10), the leader was killed (10), or both (22).

The [job](experiments/phases/program.py) is Adam with clipping on 20 tensors, from one element to 3.6 million. One gets windows, six are rarely touched, one is whole, and one thaws. Each gradient depends on the last bits of its weights.

| Run | Weights and state | Copies | Machines x workers | Also | Strikes |
| --- | --- | --- | --- | --- | --- |
| 1 | 79 MiB, bfloat16 with `round_sums` | 3 | 5 x 1 | Coded differences | 24 |
| 2 | 90 MiB, float32 | 2 | 4 x 1-2 | Second faults | 12 |
| 3 | bfloat16 | 2 | 4 x 1 | 200 MiB of stated memory, coded | 13 |
| 4 | float32 | 3 | 4 x 1-2 | Begun by 0.6.0, which was killed whole. Stalls and single processes | 15 |
| 5 | 182 MiB, bfloat16 | 3 | 4 x 1 | `--audit 1`, second faults | 5 |
| 6 | float32 | 2 | 6 x 1 | 260 MiB, coded, second faults | 14 |
| 7 | bfloat16 | 2 | 4 x 1-2 | No `balance`, killed leaders | 16 |
| 8 | bfloat16 | 3 | 5 x 1-2 | Coded, second faults | 14 |
| 9 | float32 | 3 | 5 x 1 | 300 MiB, second faults | 10 |
| 10 | [Sixteen compiled experts](experiments/phases/experts.py), 4.3 million parameters, AdamW | 3 | 3 x 1 | Two notices, and the loss of all | 4 |

## What held

All ten runs finished with nobody stepping in. Each had the reference's digest, final weights and final pieces, and each of 6,212 passes saw the reference's weights.
The reference of runs 1 to 9 is an unbroken run of 0.6.0. Unbroken runs of this version at 79 and 90 MiB had the same digests. That of run 10 is one unbroken worker of this version.

The fused addition of bfloat16 gave 0.6.0's checksums for all 2^32 pairs of values, on this host's processor.

## What did not

No fault was needed for the one bug: [a long slot was taken for a hang](bugs/a-long-slot-was-taken-for-a-hang.md). It came from reading the rule, and asking which correct program looks like a hang.

## Two checks that had been loosened

| Check | Finding |
| --- | --- |
| `smooth` excuses a witness's slot 0, and a newcomer that begins again with no part | Each excuse is for one call of one worker, and a retried step still shows on the others. Nothing tested those limits, and `test_smooth_rule.py` now does. A retry that only rank 0 makes, and in which it has just slot 0, would pass in a newcomer's first step |
| The dealings' referee excuses returned bodies in a step with a proof | It follows a rule that the agents had before. In 13 seeds it reached 1 of the 331 steps that the referee checks, and the planted bug for returned bodies is still caught |

## Mistakes of the test, and its limits

- The first program read `step.replayed` to know its phase. That makes every lost worker cost a replay, which would have hidden the paths under test.
- A woken machine took the last place in the pool, and the test waited for a newcomer that was a spare. Another time it waited for steps from a pool that it had left below its least. Those runs were abandoned, and are not counted.
- Seven traps for a leaver's giving did not spring, and are not counted. In four of them the machines that stayed had every piece. That is likely of the others too, since a leaver gives only last copies.
- On the loopback differences travel whole, so "coded" runs tell the agent that its link is slow.
- Runs 1 to 5 and 10 were made before the last changes to the hung rule, to entrants after a comparison, and to the room for a save's batches.
- There was no object store, no cut link, no pool with its own coordinators, and nothing at full size.
