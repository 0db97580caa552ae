# A backbone made under `inference_mode` could not be restored

**Found by** an independent test of suspected bugs in the interface and the connectors.

**How it showed.** With two workers the job exited 2 at step 0.

**Cause.** torch refuses to copy into such a tensor outside that mode.

**Fix.** A module that has one is loaded in that mode.

**Test.** `BackboneIsMadeForInference` in `tests/state/test_layouts.py`, which fails on d97963f.

**Cost.** None.

**Other ways.** The first attempt held.
