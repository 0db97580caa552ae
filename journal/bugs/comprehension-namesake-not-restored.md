# From Python 3.12 on, a counter was not restored

An independent test of carried data found it.

- Cause: An inlined comprehension's stores counted as the variable's.
- Fix: They no longer count. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
