# Preparers missed a change to the tokenizer

**Found by** an independent test of the Trainer.

**How it showed.** A callback raised `model_max_length`, and the batches kept the first length.

**Cause.** The tokenizer did not count as data of the collator.

**Fix.** It does. Its length, sides and chat template are also carried over a resume.

**Test.** tests/trainer/test_trainer_meddling.py, with `loaders tokenizer`.

**Cost.** There are no preparers if a callback or `compute_metrics` can reach the tokenizer.
