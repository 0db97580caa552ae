# An extended job kept a checkpoint that was left in eval mode

**Found by** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** The last pass of 10 called `model.eval()`, and the job was extended to 20 steps. A kill at step 15,
or `replay --step 12`, then exited 4 at step 10.

**Cause.** The final checkpoint holds the modes as the last pass left them. The extension replays that pass, which is
no longer the last and makes no such call. But the old checkpoint stayed in force.

**Fix.** A job that goes past its old end saves that step again before it commits it. Writing it only if the modes
differ would need their digest in the ledger, and every other setting's too.

**Test.** `test_an_extended_job_saves_its_old_end_again_without_the_last_passs_modes`, in `tests/pytorch/test_evaluation_modes.py`.

**Cost.** One checkpoint in each extension's first step.
