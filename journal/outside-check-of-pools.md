# The outside check of pools and sharded state

**The problem.** `tests/promises` knew fixed clusters alone. The tests of pools and of sharding compare a run with a twin, and a twin shares any mistake that does not depend on the machines.

**What was built.** A second, smaller program with a serial run of its own, whose record has each update of each piece: its state before, its sum and its state after.
Adding `Sharded` to the first program was the other way. Its steps have no fixed length, so a notice or an arrival would seldom have met a step in progress.

"No retry" and "no replay" cannot be read from a record of overlapping faults, since any of them may excuse either. So storms alternate with spells of one change to a settled pool.

## What it found

| | Found by |
| --- | --- |
| [A wrong result with no fault](bugs/pieces-outside-every-window-skipped.md) | The serial run, in the first sharded seed with sparse windows that missed a piece |
| [`channels_last` weights were refused](bugs/channels-last-not-sharded.md) | `experiments/torch_under_churn/oddities.py`, which otherwise has the bits of the unsharded job through a stop and a resume on four workers |

`experiments/torch_under_churn/torch_churn.py` puts a bfloat16 GPT with tied, frozen and thawed weights through the storms, with kills inside an update. It then compares the digest, the weights and the
pieces with those of one worker and of a fork, and replays. Kills meet moves and saves only by chance: a save is due every 0.3 s, and a second storm meets the first one's recovery.

## Wrong guesses

- **A second call of the body is a retry.** Under `balance` a newcomer computes slot 0 as rank 0, for its proof. That was misread as a call of the old rank 0, and for a while the check allowed old workers one. It now allows only the newcomer's.
- **A replay for the loss of one machine.** The source had been mended during that run, so a new worker and an old one differed, and the job rightly replayed. Run long checks from a copy.
- **A time-out of 600 s only removes time-outs.** A pool with its own coordinators looks at its folder four times in a time-out, and forms a new set after three, even at a resume after a clean stop.
  So the check that has no time-outs has one coordinator apart.

## Limits

- Where a storm strikes two machines of a pool that has its own coordinators, `not lost` is not checked until the pool has settled, whether or not they had seats. The bits and the digests still are.
- A killed survivor and one that waits leave the same record. So a neighbour's share needs a survivor that goes on, or else a fault since the new worker began.
