# A sharded update went to memory that the model had left

**Found by** an independent test of sharded training.

**How it showed.** A loss function tried other weights and put them back by `weight.data = backup`. The weight did not move in those steps.

**Cause.** Each parameter's memory was looked up only at the end of a pass.

**Fix.** `Parameters` looks it up at each use, and keeps no view. With a rank that has no slot, the test then exited 4, since only the other ranks had moved the weight. So a tensor that the step function moves takes its home along, unless anything still holds the old memory (`torch/rebinding.py`).

**Test.** `RebindsInTheLoss` in `tests/pytorch/test_plain_twins.py`, which compares a stopped and resumed job with plain PyTorch. It runs sharded and not.

**Cost.** One more walk over the parameters in each step, which was not timed. The old memory lives until the rank's last slot.
