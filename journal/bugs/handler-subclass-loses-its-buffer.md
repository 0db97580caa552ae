# A handler lost the rows that its base class kept

**Found by** an independent test of [the fix for a handler's rows](own-log-handler-loses-its-rows.md). 0.5.0 has it too.

**How it showed.** The program's subclass of `BufferingHandler`, or of `StreamHandler` on a `StringIO`, had 16 to 21 of its 40 rows after a resume, with exit 0.

**Cause.** All that a library's constructor sets was left to the process.

**Fix.** Such a `buffer` or `StringIO` is carried. A buffer that has a target is not, since its rows would be written twice.

**Test.** "a handler's buffer" and "a handler's text" in `tests/state/test_data_behind_objects.py`, also on real processes. The test that a handler's output carries nothing now writes to a file.

**Cost.** Checkpoints hold those rows.
