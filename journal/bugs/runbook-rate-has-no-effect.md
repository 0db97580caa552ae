# The runbook's edit for a new rate did nothing under most schedulers

**Found by** an independent test of the manual.

**How it showed.** Under `CosineAnnealingLR` the job exited 0 at the old rate. `StepLR`, `ExponentialLR` and `LinearLR` ignore the edit too.

**Cause.** The edit set only `base_lrs`. Those four go on from the group's last `lr`.

**Fix.** The edit scales both, and the page names schedulers that keep their rates elsewhere.

**Test.** `test_the_edit_for_a_new_rate_scales_the_rest_of_the_schedule` in `tests/manual/test_runbook.py` runs the page's own lines under five schedulers.

**Cost.** None.
