# Periodic checkpoints stopped if the writers changed

**Found by.** An independent test of suspected bugs in the core.

**How it showed.** Under `balance`, three machines came back while a fourth wrote a checkpoint. No
other followed in 3,000 steps.

**Cause.** The leader waited for the first three machines that contribute now, and these had never
been asked.

**Fix.** The schedule notes who was asked, at the checkpoint's own step, and waits for those of them
that are still members.

**Test.** `test_checkpoints_go_on_if_other_machines_contribute_by_the_end_of_a_write`, in
`tests/simulation/test_checkpoint_stories.py`.

**Cost.** None.

**What failed.** The first test had the three come back between two reviews, and failed on d97963f
as the case does. Another fix then forbade any checkpoint to begin while a machine follows. So the
writers now change the other way round.
