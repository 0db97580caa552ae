# A second resume gave rank 1 the rows of rank 0

An independent test of carried data found it.

- Cause: A rank that began later was taken for incomplete.
- Fix: A rank always gets its own data. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
