# A refused resume deleted the best folder

**Found by** an independent test of the Trainer.

**How it showed.** A resume with a larger `max_steps` exited 4, after it had deleted the finished job's folders.

**Cause.** Its replayed passes saved again, and rotated by the folders' times.

**Fix.** A replayed pass replaces and rotates nothing. Rotation goes by the step's number, and spares later steps.

**Test.** `test_saved_folders_outlast_a_replay_and_a_refused_resume_and_pass_for_no_other_jobs` in tests/trainer.

**Cost.** None that is known.
