# A resume deleted a new setting

An independent test of carried data found it.

- Cause: Only the saved keys were kept.
- Fix: New keys are merged. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
