# A kill reset a total

An independent test of carried data found it.

- Cause: It looked like a deadline, and so had no keeper.
- Fix: Such a number has one, unless the source computes it from a clock. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
