# A restore shortened a list with a place for each step

An independent test of carried data found it.

- How it showed: An IndexError, after `epochs` was raised.
- Cause: The saved content replaced the whole list.
- Fix: The new places stay.
- Test: `tests/state/test_whole_restore.py`.
