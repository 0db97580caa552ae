# A fork at step 0 could not change the batch

**Found by.** an independent test of the data connectors.

**How it showed.** It was refused with "It can change only from step 1 on".

**Cause.** The check of the data plan raised the cursor to 1.

**Fix.** That line is gone. With no step committed, the batch and the manifest may change, in a fork
or in a job that never got past step 0.

**Test.** `test_a_fork_at_step_0_may_change_the_batch`, in `tests/interface/test_reading.py`.

**Cost.** None known.
