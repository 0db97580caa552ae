# A `defaultdict` with a lambda refused a resume

An independent test of carried data found it.

- How it showed: Exit 2, for the dict.
- Cause: A function was saved only by its name.
- Fix: It is saved as a digest of its code.
- Test: `tests/state/test_whole_restore.py`.
