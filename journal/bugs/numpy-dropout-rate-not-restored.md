# A dropout rate from NumPy was not restored

**Found by** an independent test of the PyTorch connector.

**How it showed.** A resume exited 4, and ranks that differed in such a rate were not told so.

**Cause.** A setting of any type but five was left out in silence.

**Fix.** Every setting in `__constants__` is compared. It is saved if it is a plain value, and
otherwise a change to it exits 2 by name.

**Test.** `RateComesFromNumpy` in `tests/state/test_layouts.py`, which fails on d97963f.

**Cost.** A few more values are read for each layer in a pass. Not measured.

**Other ways.** The first attempt held.
