# A fork ignored a new rate in silence

An independent test of carried data found it.

- Cause: First values were not compared.
- Fix: The override is named. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
