# Standing in for slow ranks

## The problem

One rank of eight at a quarter of the speed made every step 3.7 times as long as evenly shared work.
On 64 machines the median one had computed by 550 ms, and waited for the slowest until 900.

## Within a machine

Moving a slot between two workers of one machine costs no traffic, so it can be decided slot by slot.

| Option | Outcome |
| --- | --- |
| The leader sets each rank's share from past steps | It cannot follow records whose costs differ at each step |
| A counter in shared memory | No messages, but the agent would not know what a dead worker had taken |
| One queue at the agent | No worker knows its next records, so none can read ahead |
| A share for each worker, claimed through the agent, with stealing from the back | Kept |

A worker adds two slots itself only if it gets both in one claim. Otherwise it could not send a
bucket during the backward pass, for fear that its neighbour might still come. So the size of a claim
trades the step's time against the vectors that the machine holds. `experiments/dealing_blocks.py`
models 8 workers, and gives the step against evenly shared work, with the vectors in brackets.

| σ | Slots | Half of what is left | A quarter | One slot |
| --- | --- | --- | --- | --- |
| 0.5 | 64 | 1.11 (46) | 1.11 (61) | 1.11 (64) |
| 0.5 | 128 | 1.06 (62) | 1.06 (93) | 1.06 (128) |
| 1 | 64 | 1.38 (46) | 1.37 (60) | 1.36 (64) |
| 1 | 128 | 1.20 (63) | 1.19 (94) | 1.19 (128) |

We expected large claims to hurt under a heavy tail. They do not, so a claim is half. The table also
shows the floor: at σ = 1 and 8 slots a worker, no dealer that does not know the costs reaches the
goal of 1.25, since one long slot that starts late decides the step. We measured 1.48 there.

Greedy claims fail a slow worker too. At four times the cost and 64 slots it takes a third slot
when the others have one round left, which would give 1.36. So the dealer learns each worker's speed,
and refuses a claim that would end after the others could.

## Across machines

A machine sends one vector for each whole subtree that it holds. A table of arbitrary slots would
make many. We send only a count for each machine, and lay the counts' binary digits out from the
largest down. Every block is then aligned, and a machine has no more subtrees than its count has
digits. The same rule spreads a lost machine's slots: 512 on 63 machines give eight machines one slot
more, where the plain cut gave the first machine 16.

The first controller took each window's medians at their word. With log-normal costs on 8 machines it
chased noise, and made the step worse: 1.71 against 1.60. Ignoring differences within chance gave
1.61. Real machines showed that this was not enough, and `real-step.md` continues from there.

## Changing places with a spare

The swap is made when every rank has voted, in place of the commit. At a step's boundary the slow
machine's workers would be killed in the middle of the loop's pass.
