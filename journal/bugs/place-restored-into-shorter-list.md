# A resume skipped a stage

An independent test of carried data found it.

- Cause: An index was set in a shorter list.
- Fix: It moves with the list. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
