# Labels for object detection crashed an evaluation

**Found by** an independent test of the Trainer.

**How it showed.** With labels that are `BatchFeature`s, the job exited 1 with a bare `AttributeError`.

**Cause.** The shared evaluation took whatever it could not encode for an array.

**Fix.** Every rank runs the stock evaluation loop. Predictions are no longer encoded.

**Test.** tests/trainer/test_trainer_meddling.py, with `boxes`.

**Cost.** The ranks no longer share an evaluation's batches.
