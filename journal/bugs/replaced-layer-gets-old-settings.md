# A replaced layer came back with the old layer's settings

**Found by** an independent test of the PyTorch connector.

**How it showed.** A convolution with another stride took an old one's place. A resume exited 4.

**Cause.** A replacement of the same class took over the first layer's label, and only new labels
had their attributes saved.

**Fix.** The snapshot has the plain attributes in which it differs. Any other difference exits 2
when it appears.

**Test.** `LayerIsReplacedByOneOfItsClass` in `tests/state/test_layouts.py`, which fails on d97963f.

**Cost.** Each check describes the layers that have been replaced.

**Other ways.** A replaced layer that keeps tensors outside its `state_dict` is left as it was,
since its numbers may describe a cache, and would be wrong without it. If its settings differ, a
restore still ends in exit 4.
