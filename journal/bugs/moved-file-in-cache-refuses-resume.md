# A moved file in the step function's cache refused a resume

An independent test of carried data found it.

- How it showed: Exit 2, for the mapped table.
- Cause: A cache that could not be restored counted as lost.
- Fix: Such a cache begins afresh, whole.
- Test: `tests/state/test_whole_restore.py`, written after the fix.
