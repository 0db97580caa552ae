# Two containers no longer shared their items

An independent test of carried data found it.

- Cause: Items of a long container had no path.
- Fix: They are found again by their place, if they are equal. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
