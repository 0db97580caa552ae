# Another user's `--checkpoint-dir` is accepted

This bug is open. It was noted as a limit of a fix, and then reproduced on real processes.

## How it showed

A job whose `--checkpoint-dir` belonged to another user ran and exited 0. That user can replace the
history and the checkpoints from which a later run goes on.

## The cause

`require_own` is applied to `--dir`, and not to the shared folder.

## The test

`test_another_users_checkpoint_dir_is_refused` in `tests/open/test_gaps.py`.
