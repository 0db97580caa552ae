# A data set's `set_epoch` was never called

**Found by** an independent test of the Trainer.

**How it showed.** Every epoch trained on the first epoch's records, with exit 0.

**Cause.** The stock loader makes that call, and the mixin uses only the loader's data set and collator.

**Fix.** The loop calls it after `on_epoch_begin`. What it changes is carried data.

**Test.** tests/trainer/test_trainer_meddling.py, with `set_epoch`.

**Cost.** Such a data set has no preparers after its first epoch.
