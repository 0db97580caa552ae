# A sharded job lends its weights, and takes no snapshot

**The problem.** A donor copied all its weights into fresh shared memory, 3.2 GB at the target's size, and no budget had room for that.
So it dropped its gradients first, computed nothing until every machine had the state, and in a large job [rested](long-steps.md) for the step. A checkpoint's share was copied in the same way, before the step function could begin.

## The design

1. Outside its step function, the worker names the blocks of its state's file where they lie (`state/lent_blocks.py`). The bytes and the names are those of a snapshot, carried data included.
2. It sends the names, with a socket. A thread of its own answers on that, so the program computes as usual (`worker/lending.py`).
3. The thread copies a block, and sends it only if the copy has its name. **So no copy is torn, whoever writes.** The loan ends before the first new weight is written.
4. A donor's agent reads a block when a taker asks for it. So the takers' windows bound its memory.
5. A checkpoint's share is read at once, beside the step, and the vote waits for what is unread (`shards/lent_saving.py`). A machine that writes all the weights stores them a batch at a time, unless it has room for all.

| If the step function changes the state for a moment | Then |
| --- | --- |
| Small arrays, such as a layer's statistics | Nothing happens, since the smallest 8 MiB were copied |
| During a checkpoint | The thread tries again until the block is back, which it is before the vote |
| During a donation | The step function may be waiting for the new worker's slots, so the loan ends and the step is tried again. That worker then gives its later donations before it computes |

## Measured

`experiments/lent_weights.py` has 512 MiB of weights on three machines with ample memory, on four cores of a busy host. Before and after ran in turn, three times each, and differ only in this change.

| | Before | After |
| --- | --- | --- |
| A donor's peak rises by, MiB | 512; 512; 512 | **49; 48; 50** |
| A step function waits for a share of a third, s | 0.33 to 0.49; 0.48 to 0.61; 0.42 to 0.53 | **0.15 to 0.20; 0.17 to 0.24; 0.18 to 0.22** |
| For a whole checkpoint, s | 0.77 to 1.02; 1.70 to 2.39; 0.62 to 0.71 | **0.21 to 0.23; 0.18 to 0.20; 0.16 to 0.21** |
| In a step with no checkpoint, s | 0.00 to 0.27 | 0.00 to 0.17 |
| A share raises the peak by, MiB | 167 to 175 | 185 to 216 |
| A whole checkpoint does, MiB | 503 to 512 | 537 to 560 |

**So a save still delays its step.** It names the blocks, and as before it digests the whole state first, to show that the step function leaves that unchanged.
And where memory is ample it takes as much as before, and a little more. It is then one batch, so that no vote waits for a disk.
In one run each with `SAMESTEP_MEMORY_MIB=1700`, a whole checkpoint went in batches, and raised the peak by at most 34 MiB, for 511. Nothing was timed at full size.

A job with torch and a `BatchNorm1d` wrote checkpoints with the same four digests as under 0.6.0, with ample memory and with 170 MiB. Resumed from that release's, on three machines for two, it ended with the digest of an unbroken run.

## Options that lost

None of these was built.

| Option | Why not |
| --- | --- |
| Requests on the worker's usual link | It is read only while the program is inside the library, so a slot would hold every block up |
| The agent reads the worker's memory itself | Containers and hardened hosts may forbid that, so there would be two ways |
| After the commit, the worker copies what a checkpoint has yet to read | That was the first design. But the agent needs the bytes anyway, and reads a share in far less than a step. One rule for pieces and weights is simpler |
| Wait for a changed block in a donation too | Without `balance` that is a deadlock |
| [Weights in memory that the agent maps](decoding-once.md) | They would have to move |

## What the first design meant to delete, and stays

The resting donors, `Echo` and the dropping of idle gradients are gone. These are not:

| | Why |
| --- | --- |
| `has_copy`, `all_have_state` and `StateTransfer.release` | They now concern only a *receiver*, whose agent has the whole file and passes its blocks on. With the gate's line taken out, the simulator finds gradients beside that copy. A receiver could swap it for a loan, but would still have to wait until it was freed |
| `drops_runs` | Names must be taken outside the step function. The run that is dropped belongs to an attempt that is over |
| A snapshot in `join` | The program has not yet said that it is sharded, and has no gradients |
| A snapshot at the job's end | The program runs on, and may change its weights |

## Wrong guesses

- That a check of each block makes a save whole. [Names that are taken in mid-step](bugs/save-of-moved-weights.md) can be wrong themselves, as a snapshot was.
- The first measurement had a donor's peak rise by 18 MiB. Its new worker had built 63 of the 64 tensors by itself, so hardly any block was read. The script and the tests now change every tensor.
- The first version kept a snapshot for a fault in step 0, since that state is compared with the first checkpoint. The blocks' names give that digest.

## Tests

`tests/faults/test_lent_weights.py` has real processes, with and without `balance`: a donor's peak, its slots while its reader is held, and a checkpoint whose reader is held until only the commit is left or the weights have moved.
The simulator's sharded workers lend too. `test_loan_stories.py` there loses the checkpoint if the vote does not wait.

## What is left

- A checkpoint of `--keep-every` or `job.checkpoint` is asked for after the votes, and the commit waits until it is written.
- A worker that is paused while its agent reads is not blamed until the step is tried again.
- With `--recover origin` a run is never dropped, so a donor may name its blocks inside the step function. So it was with a snapshot.
