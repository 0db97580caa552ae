# Another user's `--checkpoint-dir` was accepted

**Found by** a review of an earlier fix, and then reproduced on real processes.

**How it showed.** A job whose `--checkpoint-dir` belonged to another user ran and exited 0. That user could replace the history and the checkpoints from which a later run goes on.

**Cause.** `require_own` was applied to `--dir` alone.

**Fix.** A launcher checks the shared folder before it reads it, and a coordinator before it takes it. They also check `history`, `checkpoints` and samestep's own files there, which others could have planted in a folder that is open to all.

**Test.** `test_another_users_checkpoint_dir_is_refused`.

**Cost.** Two users cannot take turns on one shared folder. The second copies it, or forks the job.
