# `load_sharded` permuted the axes of a `channels_last` parameter

**Found by** an independent test of sharded training.

**How it showed.** The master weights of a `[4, 8, 3, 3]` convolution came as `[4, 3, 3, 8]`. Where the two shapes are equal, only the values were misplaced.

**Cause.** Pieces follow a parameter's memory, and nothing recorded that order.

**Fix.** Each snapshot after a pass records it, and `load_sharded` undoes it. The pieces' bytes are unchanged.

**Test.** `test_load_sharded_gives_a_transposed_weights_moments_in_its_own_axes` in `tests/pytorch/test_plain_twins.py`.

**Cost.** A checkpoint of 0.5.0 has no such record, and is read as before.
