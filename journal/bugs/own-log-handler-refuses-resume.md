# A log handler that only did output refused a resume

**Found by** an independent test of [the fix for a handler's rows](own-log-handler-loses-its-rows.md), which caused it. No release has it.

**How it showed.** The program's own handler kept its last records, of which one had a traceback. Another opened a file for each epoch. A fork, and the resume of a long job, exited 2.

**Cause.** All of a handler's attributes had become carried data, and these cannot be saved.

**Fix.** Such a handler begins afresh as a whole, as in 0.5.0, unless the loop or the code after it may read it (`Judge._leave_handlers`). Half of it would be worse: a restored epoch beside the first epoch's file sends lines to the wrong one.

**Tests.** The last three in `tests/state/test_data_behind_objects.py`, on real processes.

**Cost.** Its rows are lost, so a crash report has only those since the resume. It is still named if the program has a way to it, and also names one of its changed attributes, even on another object.
