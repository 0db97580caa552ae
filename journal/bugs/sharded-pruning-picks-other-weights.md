# Sharded pruning removed other weights

**Found by** an independent test of sharded training.

**How it showed.** A layer that was pruned again got another mask than in plain PyTorch, with exit 0.

**Cause.** torch ranks by `module.weight` as the last forward pass left it. Every rank computes that again after the commit, and a sharded commit had already written the new weights.

**Fix.** Buffers and masks are set between the commit and the first new weights, so both modes have one order.

**Test.** `PrunesTwice` in `tests/pytorch/test_plain_twins.py`, which compares a stopped and resumed job with plain PyTorch.

**Cost.** Such a job gets other bits than under 0.5.0.
