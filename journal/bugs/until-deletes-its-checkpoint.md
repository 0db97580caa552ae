# `--until` deleted the checkpoint that it had just saved

**Found by.** An independent test of the fix of `01-until-saves-unchecked-state.md`, before any
release had the bug.

**How it showed.** `--until 10 --keep-every 16` on a job that had passed step 10 exited 75, and left
no checkpoint of that step.

**Cause.** The replay went on to step 16 to check the state, and saved that step too. An old step's
checkpoint is kept only as the one written last.

**Fix.** The steps that only check a stop's checkpoint save no other.

**Test.** `test_until_keeps_its_checkpoint_when_it_checks_it_at_a_step_that_is_to_be_kept`, in
`tests/postmortem/test_rebuilt_states.py`.

**Cost.** None.
