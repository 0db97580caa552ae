# Periodic checkpoints stopped if the writers changed

**Found by.** An independent test of suspected bugs in the core.

**How it showed.** Under `balance`, three machines came back while a fourth wrote a checkpoint. No
other followed in 3,000 steps.

**Cause.** The leader waited for the first three machines that contribute now, and these had never
been asked.

**Fix.** The schedule notes who followed at the checkpoint's own step, and waits for the writers of
that step.

**Test.** `test_checkpoints_go_on_if_other_machines_contribute_by_the_end_of_a_write`, in
`tests/simulation/test_checkpoint_stories.py`.

**Cost.** None.

**What failed.** The first version of the test never met the bug, since a review ended the view
first. The three machines must come back between two reviews, so it now holds those back.
