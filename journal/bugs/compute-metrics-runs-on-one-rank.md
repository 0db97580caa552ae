# `compute_metrics` ran on one rank

**Found by** an independent test of the Trainer.

**How it showed.** Past 256 KiB of predictions, rank 0's files went missing, and the ranks trained with different class weights.

**Cause.** One worker, which timing chose, ran the whole evaluation.

**Fix.** Every rank runs the stock evaluation loop.

**Test.** tests/trainer/test_trainer_meddling.py, with `wide`.

**Cost.** The ranks no longer share an evaluation's batches.
