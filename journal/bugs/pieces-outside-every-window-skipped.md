# A piece that no window reached was left out of its tensor's update (mended)

**Seen.** `python -m tests.promises.pool --seed 2`, on its first run: "step 15 left out some of ['sparse']", and other bits from then on. Two slots had given
that tensor a window, and neither window reached its first piece. No fault was involved, and the job reported nothing.

**Cause.** A step updated the pieces that had been given an element. The manual promises the tensors, with zeros for what was left out. So momentum and weight decay
stood still in such a piece, and the result depended on the cut. It was the same on any machines, so no twin could show it. The plain twin in `tests/faults` could,
but its windows reached every piece in every step. `samestep.torch` gives whole tensors, and was not affected.

**Mended.** A slot's call now flags every piece of each tensor that it gave anything. The owner of a flagged piece whose leaves were all empty sends the holders zeros.
Slots still send no values for it. Having each slot send zeros would be simpler, but would make a sparse table as costly as a dense one.

**Test.** `test_a_tensor_is_updated_whole_though_no_window_reaches_some_pieces`, and every sharded seed of the outside check. The simulator's program has no tensors, and never flags such a piece.
