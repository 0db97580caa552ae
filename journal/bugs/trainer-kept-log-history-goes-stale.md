# A callback's `log_history` went stale at a resume

**Found by** an independent test of the Trainer.

**How it showed.** A callback kept the list in `on_train_begin`, and after a resume never stopped the job.

**Cause.** The restore assigned a new list.

**Fix.** It fills the first one.

**Test.** tests/trainer/test_trainer_meddling.py, with `history`.

**Cost.** None that is known.
