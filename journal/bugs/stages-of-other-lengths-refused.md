# Stages of other lengths refused a resume

An independent test of carried data found it.

- How it showed: Exit 2, for the count in `islice()`.
- Cause: Another bound than the first stage's counted as an edit.
- Fix: The two first bounds are compared instead.
- Test: `tests/state/test_whole_restore.py`.
