# A schedule of `mlm_probability` could not resume

**Found by** an independent test of the Trainer.

**How it showed.** The resume exited 4, since its replay gave other bits.

**Cause.** The search for carried data does not enter the library's collator.

**Fix.** `Belongings` mirrors such objects after each pass, as carried data, and a new process copies them back.

**Test.** `test_the_scores_of_adalora_and_a_collators_setting_survive_a_resume` in tests/trainer.

**Cost.** Once such data has changed, each new worker sends the job back to a checkpoint.
