# A resumed job logged nothing

An independent test of carried data found it.

- Cause: `addHandler` behind a restored flag passed for output.
- Fix: Calls that set up output are named as unsaved effects, so a long job is refused. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
