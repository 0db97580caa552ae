# `prediction_step` saw other batches than the stock loop gives

**Found by** an independent test of the Trainer.

**How it showed.** A subclass that collected values there got the first batch twice, and only its rank's share.

**Cause.** The shared evaluation ran one batch to learn its size, and then dealt the batches out.

**Fix.** Every rank runs the stock evaluation loop.

**Test.** `test_each_rank_evaluates_every_batch_once` in tests/trainer.

**Cost.** The ranks no longer share an evaluation's batches.
