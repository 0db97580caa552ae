# A validation set made a list of callbacks unsavable

An independent test of carried data found it.

- How it showed: Exit 2, for that list.
- Cause: Past a budget of values, each container counted as one value, with any file in it.
- Fix: A container of objects has a second budget.
- Test: `tests/state/test_whole_restore.py`.
