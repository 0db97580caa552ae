# A job of 0.5.0 exited 4 when it replayed an evaluation

**Found by** an independent test of the Trainer.

**How it showed.** The resume said that `trainer.history` had changed. No release had this.

**Cause.** The state has the metrics as JSON. 0.5.0 summed the loss of a small evaluation in float64, and put it after the other metrics. The stock loop does neither.

**Fix.** `Evaluation.for_state` does both. Four jobs of 0.5.0 then resumed across an evaluation: LoRA with few and with many predictions, one with callbacks, and one of TRL's.

**Test.** `test_a_small_evaluation_has_the_form_that_the_jobs_of_earlier_releases_hold` in tests/trainer.

**Cost.** An evaluation that draws random numbers, as masking does, draws others than in 0.5.0. A replay of one should still exit 4, and so may one with close to 256 KiB of predictions.
