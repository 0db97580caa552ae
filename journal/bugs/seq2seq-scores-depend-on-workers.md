# Seq2Seq scores depended on the number of workers

**Found by** an independent test of the Trainer.

**How it showed.** With no length given, `predict_with_generate` scored otherwise on two workers, and after a restart.

**Cause.** The stock `prediction_step` fills in `generation_config` after a process's first batch. Each rank had a first batch, and no checkpoint had the config.

**Fix.** Every rank runs the stock evaluation loop. The config is carried data.

**Test.** `test_a_changed_data_set_and_a_replaced_model_are_the_ones_that_are_used` in tests/trainer. It requires that the config is carried.

**Cost.** The ranks no longer share an evaluation's batches. Once such data has changed, each new worker sends the job back to a checkpoint.
