# An evaluation by rank 0 in `on_evaluate` exited 4

**Found by** an independent test of the Trainer.

**How it showed.** On two workers, `trainer.history` differed between the ranks.

**Cause.** The nested call passed for the scheduled one, which all ranks make.

**Fix.** No evaluation that a callback begins counts as scheduled.

**Test.** tests/trainer/test_trainer_meddling.py, with `test_set`.

**Cost.** None that is known.
