# A logged name replaced a metric

**Found by** an independent test of the Trainer.

**How it showed.** `eval_recall` was the mean of what `compute_loss` had logged, and not what `compute_metrics` returned.

**Cause.** The logged means were merged in last.

**Fix.** They now fill only names that the metrics lack.

**Test.** tests/trainer/test_trainer_meddling.py, with `recall`.

**Cost.** None that is known.
