# A router that balances its experts saw only slot 0's tokens

**Found by** an independent test, after reading how torchtitan balances its experts.

**How it showed.** The forward pass adds each expert's tokens to a buffer. The pass moves a bias by those counts, and clears them. With 8 slots
the router counted 320 of 2,560 choices, ended with another model than plain PyTorch's, and exited 0.

**Cause.** The buffers that slot 0 leaves are kept. That suits BatchNorm, and is what DDP does. But under DDP the program would call `all_reduce`, and
`train` had nothing in its place: the further sums are single numbers, with at most 256 names and no maximum.

## The reduction

| Interface | Why not, or why |
| --- | --- |
| `part.contribute` in the loss, `step.result` in the pass | An empty slot never reaches the loss, and every slot must contribute. A layer has no part, and an optimizer's hook or a Trainer's callback has no step |
| Tensors in the dict of further sums | Those are metrics, which the ledger records. A Trainer's `compute_loss` returns no such dict |
| `train(..., summed=[names of buffers])` | It serves only buffers, and needs a rule for their first value in a sum |
| **`reduce(name, tensor, op)` and `reduced(name)`** | They can be called wherever `all_reduce` was |

The forms travel with the further sums, so a job that reduces nothing has the same keys and digests as before. One that does has one more round, of
one vector for each operation and dtype.

## The stop

Every slot notes a digest of each buffer, outside the step's digest, which tells every rank what the other slots changed. The first version took the maxima
of those notes, to keep them small. But small maxima are packed with other keys, and so entered the digest: a run of 0.6.0 could not be resumed. They are now gathered. Layers that are known
to estimate, such as BatchNorm, are left out, so most models send no note. The hard part is what it means that a pass *uses* such a buffer. These were weighed, and only the last was built.

| Rule | Trouble |
| --- | --- |
| Any read, seen by a tensor subclass or a function mode | Evaluations, averaged copies and exports read every buffer. A function mode also turns off the fast path of torch's transformer layers, and a subclass fails the compiler's guards, so bits could change |
| Any change in the pass | A forward pass in training mode and `load_state_dict` change them too. It misses a count that is only read |
| **The pass clears it, or the program gets it by name from a layer in training mode** | Code that treats all buffers alike never names one. Clearing is seen from the values, by whatever reference it was done |

If all slots leave the same bits, as in spectral norm, nothing is lost, unless the buffer counts: it is cleared, or holds whole numbers above 1.

With 48 MiB of constant masks in buffers, the digests took 49 ms of CPU a slot, on a busy machine. Without a copy of each buffer they take 5 ms. Undoing a slot's changes takes 85 to 103 ms there.

**[What is left](expert-counts-from-one-slot-rest.md).** A count that is never cleared, and is read only through `named_buffers()` or a variable from before the loop, is not seen. A program that logs
its own layer's running average by name is stopped, and must take it from `state_dict()` or reduce it.

**Test.** `tests/pytorch/test_reductions.py`.
