# A crafted checkpoint crashed the worker

An independent test of carried data found it.

- Cause: A number in an `islice` was used as a pointer.
- Fix: Types and bounds are checked before each write. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
