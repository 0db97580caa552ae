# A resume under `groupby` reset an epoch's sums

An independent test of carried data found it.

- Cause: The new process waited at another line than the saver.
- Fix: That line is named as unsaved, so a long job is refused. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_carried_grid.py`.
