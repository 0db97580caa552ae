# After `vector_to_parameters`, a restored worker computed other bits

**Found by** an independent test of the PyTorch connector.

**How it showed.** A resume exited 4, or ended in another model if its replayed step happened to agree.

**Cause.** The weights lay end to end in one vector, off the 64-byte boundaries on which a restore put them, and
BLAS chooses its kernel by alignment.

**Fix.** A tensor whose distance from an aligned place in its storage has changed since `join` is recorded as lying
that far into a block. The distance is taken from the storage, so it is the same in every process. The record also
keeps the stride of an axis of length 1.

**Test.** `WeightsMoveIntoOneVector` and `WeightsLeaveOneVector`, in `tests/state/test_layouts.py`.

**Cost.** An entry in the snapshot's record for each such tensor. NumPy aligns its own arrays differently in each
process, so nothing is recorded for them.

**What failed.** The alignment alone mended the test and not the case. A view was restored with a stride of 0 on an
axis of length 1, and for a layer with one output torch then took another path.
