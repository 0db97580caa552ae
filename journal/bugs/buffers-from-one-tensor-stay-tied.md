# Buffers that began as one tensor overwrote each other

**Found by** an independent test of the PyTorch connector.

**How it showed.** Two buffers were registered with one tensor, and the forward pass assigned a new
tensor to each. Both held the later one's value at every step.

**Cause.** Only slot 0's values reached the other ranks, and they were written into the old tensors.
So an assignment became a write in place.

**Fix.** Slot 0 also says, for each buffer, which buffer had its tensor and its memory before the
slot. Every rank then writes in place what was written in place, and assigns what was assigned. That
covers swaps and new ties too.

**Test.** `AssignsBuffers` and `SwapsAndTiesBuffers` in `tests/pytorch/test_plain_twins.py`, which
compares `train` and `backward` bit for bit with a loop that has no samestep. It fails on d97963f.

**Cost.** One more small broadcast in each step of a model that has buffers. Not measured.

**Other ways.** As an ordinary key, the new row would have changed the digest of every model with a
buffer. Sending it only if the old tensor has a second name in the state would have kept the
digests, but missed a variable of the program's, and whether one exists differs by rank. Always
assigning would break a view of a buffer that is written in place. So the row is a note of the
library's own, like the list of keys of `map_reduce`, and no digest has it. What it does to the
buffers is in the state's digests.
