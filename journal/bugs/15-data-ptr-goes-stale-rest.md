# `shard=True` moved a weight whose address the program held

**Found by** an independent test of the gaps that the journal and the manual had listed.

**How it showed.** A loss read a weight through a `data_ptr()` from before `join`. The job exited 0 with another model than without sharding.

**Cause.** Large weights were moved to pages that a machine's workers shared. `Sharded` did the same to NumPy's arrays.

**Fix.** No weight moves. New weights are copied to where the program has them, and the plan of memory counts them for each worker.

**Test.** `ReadsAWeightByItsAddress` in `tests/pytorch/test_plain_twins.py`, which compares a stopped and resumed job with plain PyTorch. `test_no_weight_moves_and_no_write_or_fork_sees_another_workers` does it for NumPy.

**Cost.** A machine holds the weights once for each worker, and each worker copies them in every step. Neither was measured. With one worker a machine, the plan of memory is the same.

**Other ways.** Shared pages cannot be mapped over a weight's own addresses, for the reason in [the first fix](15-data-ptr-goes-stale.md).
