# On Python 3.14 a count began afresh, with exit 0

An independent test of carried data found it.

- Cause: A Python of unknown layout restored a part.
- Fix: Its layout is known, and an unknown one restores nothing. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
