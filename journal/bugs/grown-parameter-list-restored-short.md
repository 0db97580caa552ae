# A `ParameterList` that had grown came back short

**Found by** an independent test of the PyTorch connector.

**How it showed.** After a kill the job exited 4.

**Cause.** The list counts its entries in an attribute, which was not saved.

**Fix.** A changed `ParameterList` or `ParameterDict` has that attribute saved with its layout.

**Test.** `ParameterContainersGrow` in `tests/state/test_layouts.py`, which fails on d97963f.

**Cost.** None.

**Other ways.** The first attempt held.
