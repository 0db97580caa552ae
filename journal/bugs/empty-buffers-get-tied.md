# Empty buffers were given one storage

**Found by** an independent attempt to break the fixes to the model's state. It was never released.

**How it showed.** Quantization that began after some steps ended with each observer's minimum equal
to its maximum, with exit 0.

**Cause.** The fix for `buffers-from-one-tensor-stay-tied` knew a buffer's memory by its address,
and every empty tensor has the address 0.

**Fix.** It is known by its storage and its offset there.

**Test.** `EmptyBuffersGrowLater` in `tests/pytorch/test_plain_twins.py`.

**Cost.** None.

**Other ways.** The first attempt held.
