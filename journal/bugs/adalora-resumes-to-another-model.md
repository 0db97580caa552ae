# AdaLoRA resumed to another adapter

**Found by** an independent test of the Trainer.

**How it showed.** A stopped job resumed with exit 0, and saved another adapter than an unbroken one.

**Cause.** The allocator's running scores are in a plain object of PEFT's, which no `state_dict` has and the search for carried data does not enter.

**Fix.** `Belongings` mirrors such objects after each pass, as carried data, and a new process copies them back.

**Test.** `test_the_scores_of_adalora_and_a_collators_setting_survive_a_resume` in tests/trainer.

**Cost.** Once such data has changed, each new worker sends the job back to a checkpoint.
