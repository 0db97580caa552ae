# `--keep-every` missed the step at which a job resumed

**Found by.** An independent test of the ledger and the disks.

**How it showed.** A job that had finished at step 20 was extended with `--keep-every 10`, and its
first final model was pruned.

**Cause.** The step had a file with the right names already, so no entry marked it as lasting.

**Fix.** A checkpoint that is not lasting does not answer a request for one that is. Replayed steps
are asked for too, if the ledger has their state, which covers a stop at step 21.

**Test.** `test_keep_every_keeps_the_steps_that_a_resume_begins_with`, in
`tests/interface/test_kept_checkpoints.py`.

**Cost.** That step's file is written once more.
