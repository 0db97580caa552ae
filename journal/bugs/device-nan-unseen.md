# On a GPU, a NaN in complex128 or an 8-bit float went unseen

**Found by** [reading the device code](../devices.md#a-reading-in-place-of-a-run), and then shown on the stand-in.

**How it showed.** The survey of such a state named no NaN, so none was logged, and the last sound checkpoint could be pruned.

**Cause.** The fix of `complex128-nan-unseen` left out arrays on a device, which NumPy cannot read.

**Fix.** They are copied to the host for that search. torch's `isnan` would save the copy, but which 8-bit floats its CUDA kernels take could not be checked.

**Test.** `test_a_nan_is_found_in_a_type_that_the_scan_does_not_know`, in `tests/device/test_state.py`.

**Cost.** One copy of each such array whenever states are compared.
