# A resume restored a best loss without its weights

An independent test of carried data found it.

- Cause: Liveness ignored the table of exceptions.
- Fix: It follows that table. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_carried_grid.py`.
