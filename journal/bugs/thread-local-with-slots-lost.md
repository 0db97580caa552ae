# The slots of a `threading.local` began afresh

**Found by** an independent test of the fixes to carried data. No release had it.

**How it showed, and the cause.** [Its parts](data-in-libraries-lost.md) were only those of its `__dict__`, so a count in a slot was lost.

**Fix.** Its slots are parts too.

**Test.** `tests/state/test_hidden_data.py`.
