# The best folder held an earlier job's model

**Found by** an independent test of the Trainer.

**How it showed.** Two jobs had one `output_dir`. The second's `best_model_checkpoint` held the first's weights.

**Cause.** The best model was written only if no folder of that name existed.

**Fix.** Each folder has a mark with the job and a digest of the weights. One whose mark fits neither is written again.

**Test.** `test_saved_folders_outlast_a_replay_and_a_refused_resume_and_pass_for_no_other_jobs` in tests/trainer.

**Cost.** A digest of the weights at each save.
