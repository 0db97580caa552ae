# A log of each rank's memory blocked a shrink

**Found by** an independent test of the Trainer.

**How it showed.** A resume on fewer workers exited 2. No release had this.

**Cause.** `log_history` had become carried data, and differed by rank.

**Fix.** A rank may leave with it, as with its timings. The stock Trainer also keeps only that of rank 0.

**Test.** tests/trainer/test_trainer_meddling.py, with `own_logs`.

**Cost.** If the ranks differ, one that is added has only the losses and the scheduled evaluations.
