# A shrink dropped rows in a library's object

An independent test of carried data found it.

- Cause: Such objects were not compared between ranks.
- Fix: They are, but for native states. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
