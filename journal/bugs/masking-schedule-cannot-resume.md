# A schedule of `mlm_probability` could not resume

**Found by** an independent test of the Trainer.

**How it showed.** The resume exited 4, since its replay gave other bits.

**Cause.** The search for carried data does not enter the library's collator.

**Fix.** `Belongings` mirrors such objects after each pass, as carried data, and a new process copies them back.

**Test.** tests/trainer/test_trainer_meddling.py, with `config`. That changes a model's config, which is mirrored in the same way.

**Cost.** Once such data has changed, each new worker sends the job back to a checkpoint.
