# `train` went on with an optimizer that the loop had replaced

**Found by** an independent test of sharded training.

**How it showed.** A pass put a new `AdamW` in `state`. The job ended with the bits of one that never had.

**Cause.** `train` kept its arguments for good. It also clipped the first model, after the loop had replaced that.

**Fix.** `Successors` finds what now has their places in `state`. If two keys held the optimizer and now differ, the job exits 2. Of several models, it takes the one that the optimizer trains. A sharded job that replaces its optimizer exits 2.

**Test.** `ReplacesItsOptimizer` and `ReplacesItsModel` in `tests/pytorch/test_plain_twins.py`, which compares a stopped and resumed job with plain PyTorch. `tests/pytorch/test_successors.py` has the two keys.

**Cost.** Such a job gets other bits than before.
