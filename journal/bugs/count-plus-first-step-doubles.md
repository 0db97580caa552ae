# Step 40 was numbered 64

An independent test of carried data found it.

- Cause: Only a direct operand beside `job.first_step` began afresh.
- Fix: Each term of the sum does, and other arithmetic is named. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
