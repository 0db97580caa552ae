# A log in `compute_metrics` was taken for a batch's

**Found by** an independent test of the Trainer.

**How it showed.** Text ended the job with exit 1, and numbers became metrics. No release had this for a small evaluation.

**Cause.** All logs during an evaluation were averaged.

**Fix.** Only those inside `prediction_step` are.

**Test.** tests/trainer/test_trainer_meddling.py, with `report`.

**Cost.** None that is known.
