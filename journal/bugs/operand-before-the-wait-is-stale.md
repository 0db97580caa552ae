# `k += train_epoch()` lost the restored count

An independent test of carried data found it.

- Cause: The first value lay on the stack.
- Fix: Operands are saved. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
