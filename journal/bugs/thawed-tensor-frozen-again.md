# `requires_grad` of a bare tensor was not restored

**Found by** an independent test of the PyTorch connector.

**How it showed.** A resume exited 4, and a kill exited 3.

**Cause.** Only modules had the flag saved.

**Fix.** The snapshot lists each tensor whose flag differs from the one at `join`.

**Test.** `BareTensorIsThawed` in `tests/state/test_layouts.py`, which fails on d97963f.

**Cost.** None.

**Other ways.** The flag is in no digest, since that would change the digests of stored runs. A rank
that alone changes it is still not told so by name.
