# A setting of a layer outside `state` was lost

**Found by** an independent test of carried data.

**How it showed.** `criterion.label_smoothing = x` in a pass was neither saved nor named.

**Cause.** A layer's settings were left to the snapshot, even if it was in none.

**Fix.** Those of a layer outside `state` are carried data.

**Cost, and what is left.** Such a job has keepers.

**Test.** `tests/state/test_hidden_attributes.py`.
