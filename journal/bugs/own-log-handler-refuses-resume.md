# A log handler that only does output refuses a resume (open)

**Found by** an independent test of [the fix for a handler's rows](own-log-handler-loses-its-rows.md), which caused it. That fix is kept, since its bug was silent.

**How it showed.** The program's own handler kept its last records, of which one had a traceback. Another opened a file for each epoch. A fork, and the resume of a long job, exited 2.

**Cause.** All of a handler's attributes had become carried data, and these cannot be saved.

**An attempt that failed.** 46bc669c let such a handler begin afresh, unless the program read it. That [lost the program's own data](dropped-handler-takes-shared-data.md), and was taken back.

**Test.** An expected failure in `tests/state/test_data_behind_objects.py`.
