# Sharding a torch optimizer

**The problem.** `samestep.Sharded` takes arrays and an update function. A torch program has a model, an optimizer and a
scheduler, and should need only `shard=True`, with the bits that it gets today.

**The update is torch's own.** A scratch optimizer of the same class gets one piece at a time, as in [the machine's shared
update](one-update.md). Pieces are cut at multiples of 16,384 elements, so its trial of cuts holds for them. A kernel of our own
would be faster than the looped optimizers, but have other bits. Muon, Adafactor, NAdam and ASGD get whole tensors, copied so that BLAS sees
torch's alignment. Torch makes its state in a first update, and SGD's first differs from the rest, while a piece's form is fixed
from the start. So a piece begins with zeros and a flag that says whether it has been updated.

**Which parameters.** A restarted worker must make the same cut as the first, and the loop may change `requires_grad`.

| Option | |
| --- | --- |
| Those that require a gradient | A worker that restarts after a thaw has another cut |
| Those that did at `join` | A thawed layer would silently get whole state on every machine |
| **All of the model's that the optimizer has** | Frozen ones have state that is never used. The program can leave them out |

Parameters outside the model stay unsharded, because `train` leaves them out of the norm, and `Sharded` has one norm.

**Master weights follow the loop.** A loop may clamp or reset a bfloat16 weight, and the next update would undo that from the master.
Refusing writes would need a digest of the weights at each step. Instead the holder rounds its master, and takes the model's value
wherever that differs. It costs one more pass over the piece.

**`optimizer.state` raises.** Left empty, it would let an export lack the moments and a reset do nothing, with no word said.

**float16 is refused.** A gradient times its slot's count can overflow it. Unsharded jobs send float32 for that reason, and a piece's gradient has the weights' dtype.

**A mistake on the way.** Large parameters move to pages that the machine's workers share. The first version freed the old memory before
it told the state, which then took the parameter for one that had left its home. Every job passed, since all ranks erred alike.
A unit test that compares the state's layout before and after showed it.
