# A streamed evaluation crashed all ranks but 0

**Found by** an independent test of the Trainer.

**How it showed.** `predict` on an `IterableDataset` ended a job of two workers with exit 1.

**Cause.** Accelerate's dispatcher reads only on rank 0, and it has no peers to send to.

**Fix.** Each rank's dispatcher reads for itself.

**Test.** tests/trainer/test_trainer_meddling.py, with `stream`.

**Cost.** None that is known.
