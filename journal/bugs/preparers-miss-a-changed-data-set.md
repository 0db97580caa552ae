# Preparers missed a change deep in a data set

**Found by** an independent test of the Trainer.

**How it showed.** A callback replaced a DataFrame, or items past a list's 256th, and the job trained on the old ones.

**Cause.** Preparers are forked once, and each step compared only a sample of the data.

**Fix.** There are no preparers if the code of the passes can reach the data. Each step also compares the identities of its attributes. A change in place that is past the sample, by code that the walk cannot follow, would still be missed.

**Test.** tests/trainer/test_trainer_meddling.py, with `loaders table`.

**Cost.** Such a program collates in the worker.
