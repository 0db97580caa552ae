# The search for copies read a stand-in device's memory (fixed)

**How it showed.** Ten jobs of `tests/device/test_jobs.py` had a segmentation fault in `join`.

**Cause.** `copies.py` fetched its 32 elements with `.cpu()`. The stand-in's tensors already count as the CPU's, so nothing was copied.

**Fix.** It uses `device.arrays.copy_of`, as all other code does. No real GPU was run.
