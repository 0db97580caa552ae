# A sum counted what a masked array hides

**Found by** an independent test of the Python interface, as a lead, and then reproduced.

**How it showed.** A part returned `np.ma.masked_invalid(values)`, and the sum was NaN.

**Cause.** `np.asarray` drops the mask.

**Fix.** Masked elements add nothing to a sum, as in `np.ma.sum`. The other operations refuse them by the key's name.

**Test.** `tests/interface/test_masked.py`.

**Cost.** The bits change for such a program.

**Other ways.** Refusing them in sums too would stop `values.sum()` of a part that is wholly masked, which was right.
