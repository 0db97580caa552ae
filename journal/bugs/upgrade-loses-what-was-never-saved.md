# An upgrade loses some data that 0.5.0 never saved (open)

**Found by** an independent test of carried data.

**How it shows.** A long job of 0.5.0 resumes with exit 0, but without what its passes wrote to an anonymous `mmap`, an SQLite database in memory, its own log handler, or a table under another name. 0.5.0's own resume lost those too.

**Cause.** That checkpoint has no trace of such data, and [only some writes](upgrade-empties-a-dataframe.md) are sought in the source.

**Why it is open.** No fix was tried for these kinds.

**Test.** An expected failure in `tests/state/test_older_carried_data.py`.
