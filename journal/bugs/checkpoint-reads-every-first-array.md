# Each checkpoint read every array that the program began with

**Found by** an independent test of [the fix for views](view-of-carried-array-detached.md), which caused it. No release has it.

**How it showed.** With 100,000 constant tensors and one carried tensor, a worker took 31 s of CPU where it had taken 14 s. No result was wrong.

**Cause.** To find the hosts of views, a save made an array of each tensor, and sorted them all.

**Fix.** It reads only those in whose memory a carried array begins (`_around` in `views.py`).

**Cost.** Finding them takes up to 0.2 s for each 100,000. That job took 20 s of CPU, against 15 s before the fix for views. These are single runs on a busy host.

**Test.** `test_a_save_reads_no_constant_array_for_views_that_lie_elsewhere`.
