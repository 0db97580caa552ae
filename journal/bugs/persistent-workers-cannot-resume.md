# Persistent loader workers blocked a resume

**Found by** an independent test of the Trainer.

**How it showed.** A job of over a minute exited 2 at its resume, and named `trainer._eval_dataloaders`.

**Cause.** The stock Trainer keeps the evaluation's loader there, and no checkpoint can hold it.

**Fix.** The mixin builds its loaders without persistent workers.

**Test.** tests/trainer/test_trainer_meddling.py, with `persistent`.

**Cost.** Each evaluation starts its loader's processes.
