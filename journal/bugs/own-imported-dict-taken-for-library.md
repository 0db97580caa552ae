# A dict from the program's own file passed for a library

An independent test of carried data found it.

- How it showed: Exit 2, for the effect of one of its items' methods.
- Cause: An imported name that was no function or module counted as a library's.
- Fix: It is looked up in the program's module.
- Test: `tests/state/test_whole_restore.py`, written after the fix.
