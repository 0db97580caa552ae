# A resume undid a callback's change to the trainer

**Found by** an independent test of the Trainer.

**How it showed.** After a resume a removed callback acted again, an added one was gone, and `state.eval_steps` had its first value.

**Cause.** Only six fields of `TrainerState` were saved, and the list of callbacks was copied once.

**Fix.** `Belongings` mirrors such objects after each pass, as carried data, and a new process copies them back.

**Test.** tests/trainer/test_trainer_meddling.py, with `callbacks schedule`.

**Cost.** Once such data has changed, each new worker sends the job back to a checkpoint.
