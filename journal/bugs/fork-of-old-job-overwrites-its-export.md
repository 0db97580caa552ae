# `fork` wrote an early model over its parent's export

**Found by** an independent test of the fix for `rebuilt-fork-of-old-job-refused`, which caused it. No release has it.

**How it showed.** A short job of 0.5.0 saved a file in each epoch. `fork --at 20` alone replaced the last one with step 20's.

**Cause.** `fork` ran the program again from step 0 to rebuild its carried data, though that step had a checkpoint.

**Fix.** That was taken back. To do it only at a step with no checkpoint was tried first, and a second independent test lost the export there too.

**Test.** `tests/postmortem/test_forks_of_older_data.py`.

**Cost.** A fork whose data an older release did not save whole exits 2, and names the data.
