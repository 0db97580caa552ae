# A replay deleted the newest folders

**Found by** an independent test of the Trainer.

**How it showed.** `samestep replay` of an early step left only the folders of early steps.

**Cause.** Its passes saved again, and rotated by the folders' times.

**Fix.** A replayed pass replaces and rotates nothing. Rotation goes by the step's number, and spares later steps.

**Test.** `test_saved_folders_outlast_a_replay_and_a_refused_resume_and_pass_for_no_other_jobs` in tests/trainer.

**Cost.** None that is known.
