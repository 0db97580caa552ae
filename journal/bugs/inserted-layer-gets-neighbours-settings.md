# An inserted convolution got the settings of the pool that had its index

**Found by** an independent test of the PyTorch connector.

**How it showed.** A resume exited 4.

**Cause.** After a rebuild, the settings that a name had at `join` were given to whichever layer had
the name now, and tuples were never seen as changes.

**Fix.** Tuples are settings like any other, and a name's first settings apply only where both
layers hold a plain number or word.

**Test.** `ConvolutionTakesAPoolsIndex` in `tests/state/test_layouts.py`, which fails on d97963f.

**Cost.** None.

**Other ways.** The first attempt held.
