# More kinds of 0.5.0's checkpoints resumed to wrong data

**Found by** an independent test of upgrades.

**How it showed.** `out += train_epoch(steps)`, a sum under `groupby`, a collecting `on_metrics` and a bar's count were wrong after an upgrade, with exit 0.

**Cause.** 0.5.0 saved no operand, no bar, and no place of a callback or a `groupby`.

**Fix.** [The check of older checkpoints](releases-partial-checkpoint-trusted.md) names these too.

**Cost, and what is left.** Such a job needs one replay from its first step.

**Test.** `tests/state/test_older_carried_data.py`.
