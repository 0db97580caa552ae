# On a GPU, a restore moved weights to another alignment

**Found by** [reading the device code](../devices.md#a-reading-in-place-of-a-run), and then shown on the stand-in.

**How it showed.** After `vector_to_parameters`, a bias that lay 84 bytes into its storage was restored at 0. cuBLAS chooses
its kernel by alignment, so a restored worker could compute other bits. That effect has not been seen, since no GPU ran it.

**Cause.** The fix of `flat-weights-restored-at-other-alignment` looked only at storages on the CPU.

**Fix.** It looks at a device's too, with 256 bytes in place of 64. So the stride of an axis of length 1 is also kept there.

**Test.** `test_weights_that_view_one_vector_are_restored_at_their_alignment`, in `tests/device/test_state.py`.

**Cost.** An entry in the snapshot's record for each such tensor.
