# A subclass's evaluations were missing after a resume

**Found by** an independent test of the Trainer.

**How it showed.** With an overridden `evaluation_loop`, `log_history` lost every earlier evaluation.

**Cause.** Only the stock loop's results were put in the job's state.

**Fix.** Once the list has any other entry, all of it is carried data of its rank.

**Test.** tests/trainer/test_trainer_meddling.py, with `own_loop`.

**Cost.** Once such data has changed, each new worker sends the job back to a checkpoint.
