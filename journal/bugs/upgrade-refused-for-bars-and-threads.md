# A job of 0.5.0 could not resume, for a bar or a list of threads

**Found by** an independent test of the fixes to carried data. No release had it.

**How it showed.** The resume exited 2, and named "what version 0.5 did not save".

**Cause.** `older.py` knew a sink only as a bare call. And a bar with `initial=job.first_step` counted as carried data.

**Fix.** It follows both sides of a conditional expression, and a variable that only gets sinks. Such a bar [is left alone](bar-of-remaining-steps-restored.md).

It also follows a sink through the program's own functions and their parameters, where the source shows every call.

**Test.** `tests/state/test_older_carried_data.py`. Its test of sinks now reads only the program's source. It had failed when another imported test module used the same variable's name.
