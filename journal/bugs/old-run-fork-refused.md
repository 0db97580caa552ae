# A finished run of 0.3.0 could not be forked at its end if any pass had changed a mode

**Found by** an independent test of the fix of `fork-at-the-end-keeps-eval.md`, which had caused it. No release had it.

**How it showed.** A run of 0.3.0 froze BatchNorm at step 3 and finished at 10. Its fork at 10 exited 2, and said to fork at 9.

**Cause.** That release did not record which pass changed a mode, so the last may have.

**Fix.** `samestep fork` runs the last step again, as it does for a missing checkpoint. The rerun is checked against the ledger, and its
checkpoint says whether the last pass kept the modes. The fork begins from that one. If the program is gone or gives other bits, the fork
is made from the old checkpoint and stays in doubt. Trusting the modes would have let such forks train in eval mode with no error.

**Tests.** `test_a_finished_run_that_froze_a_layer_early_is_forked_at_its_end` and the one after it, in `tests/postmortem/test_released_runs.py`,
on runs that d97963f wrote.

**Cost.** Such a fork replays from the checkpoint before the last, even if its loss function sets the modes and would not have needed that.
