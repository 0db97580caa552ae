# A save deleted a callback's files

**Found by** an independent test of the Trainer.

**How it showed.** What `on_evaluate` had written into `checkpoint-N` was gone after that step's save.

**Cause.** Any folder of that name was taken for an older save, and removed.

**Fix.** The new files are moved into a folder that exists.

**Test.** tests/trainer/test_trainer_meddling.py, with `files`.

**Cost.** Into such a folder the files come one by one.
