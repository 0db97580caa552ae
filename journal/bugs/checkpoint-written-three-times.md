# Three machines wrote the same file to the shared folder

**Found by** counting a mock store's bytes, in a review of scale.

**How it showed.** Four machines uploaded 3.0 states for one checkpoint.

**Cause.** The writers were the first three machines, with a shared folder or without.

**Fix.** Each machine writes a share, and the same job uploads 1.0. See [checkpoints as blocks](../checkpoints-as-blocks.md).

**Test.** `tests/storage/test_blocks.py`, and the simulator's `stores`.
