# A sharded weight that a buffer viewed was never trained

**Found by** an independent test of sharded training.

**How it showed.** After `register_buffer("table", weight.detach())`, the weight kept its first values, with exit 0.

**Cause.** Slot 0's copy of the buffer was written back after the new weights.

**Fix.** That of [the pruning](sharded-pruning-picks-other-weights.md).

**Test.** `ViewsAWeightInABuffer` in `tests/pytorch/test_plain_twins.py`, which compares a stopped and resumed job with plain PyTorch.

**Cost.** Such a job gets other bits than under 0.5.0.
