# A resume reset an interval

An independent test of carried data found it.

- Cause: A count that the loop advances was taken for the first step.
- Fix: It no longer is. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
