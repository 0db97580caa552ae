# A fork wrote over its parent's export

An independent test of carried data found it.

- Cause: A `cached_property` was restored beside other settings.
- Fix: That restore is refused. A path that is cached by hand is still restored. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
