# A callback got its neighbour's data

An independent test of carried data found it.

- Cause: A path went by position alone.
- Fix: Items that have moved are refused. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
