# A resume emptied a list of tables, with exit 0

An independent test of carried data found it.

- Cause: A container of a library's objects was taken for no data.
- Fix: Only sinks are excused, and tables and images are saved. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
