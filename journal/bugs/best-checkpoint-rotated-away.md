# Rotation deleted the best checkpoint

**Found by** an independent test of the Trainer.

**How it showed.** With evaluations by epoch and saves by steps, `save_total_limit` deleted the best folder, and `best_model_checkpoint` was None.

**Cause.** The best folder was noted only if the evaluation came before that step's save.

**Fix.** It is noted after either of them.

**Test.** tests/trainer/test_trainer_meddling.py, with `best_by_epoch`.

**Cost.** None that is known.
