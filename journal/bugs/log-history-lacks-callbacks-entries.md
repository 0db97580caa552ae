# `log_history` lacked a callback's entries after a resume

**Found by** an independent test of the Trainer.

**How it showed.** What a callback had given to `trainer.log` before a stop was gone.

**Cause.** The job's state has only the losses and the scheduled evaluations.

**Fix.** Once the list has any other entry, all of it is carried data of its rank.

**Test.** tests/trainer/test_trainer_meddling.py, with `logs`.

**Cost.** Once such data has changed, each new worker sends the job back to a checkpoint.
