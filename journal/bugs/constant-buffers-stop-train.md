# A read-only buffer crashed `train`, and a sparse one was refused

**Found by** an independent test of the PyTorch connector.

**How it showed.** A buffer mapped read-only from a file gave a segmentation fault at step 0. A
sparse one gave exit 2 with no name.

**Cause.** Every buffer was written back after each slot, changed or not, and was copied as a dense
array.

**Fix.** A buffer is written only if its bits differ. A sparse buffer is not copied, and a loss
function that changes one is stopped by its name.

**Test.** `ConstantBuffers` in `tests/pytorch/test_plain_twins.py`, which compares `train` and
`backward` bit for bit with a loop that has no samestep. It fails on d97963f. `test_stops.py` has
the change.

**Cost.** A comparison in place of each write. Not measured.

**Other ways.** The first attempt held.
