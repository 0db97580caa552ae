# A resize sent away for good machines that were only paused

**Found by** an independent test of suspected bugs in the core.

**How it showed.** Four machines were resized to three under `--min-machines 2`, and two were paused during the roll call. Both exited 0 when they
woke, and the job stayed at two.

**Cause.** Every old member that was missing from a smaller view was dismissed, for whatever reason it was missing.

**Fix.** Nobody is dismissed unless the new view has the wanted size, and then only as many as the job had too many, live ones first. The others
are spares when they return. A resize that grows the job so dismisses nobody.

**Test.** `test_a_resize_does_not_dismiss_machines_that_are_silent_and_still_wanted`.

**Cost.** After such a fault one more agent may stay as a spare until the job ends.
