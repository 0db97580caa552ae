# `fork` kept a wrong state when the next step did not match

**Found by** running [a lead](../leads-on-saved-state.md) that had been judged harmless by reading.

**How it showed.** A job with a large state uses an environment variable in its update from step 9 on. `fork --at 10` was given without that variable. Step 10 did not match, so `fork` rebuilt the state "without that check", and exited 0. The fork ended with 236,196 for 157,464.

**Cause.** `_checked_rerun` did without a later step that the job's own program cannot repeat, so that a job could be forked just before a glitch. But a wrong update in the rerun's step 9, and a glitch in the job's step 10, leave the same evidence.

**Fix.** `fork` refuses both, and names the last recorded state before `--at`, which needs no later step to check it. The forks that a halt prints begin at such a state too (`fork_before`).

**Tests.** `test_a_fork_whose_last_update_came_out_otherwise_is_refused`. `test_a_later_step_that_cannot_be_repeated_does_not_keep_the_job_from_a_fork` now follows the refusal's advice, and wants the same state as before.

**Cost.** A fork before a glitch computes the steps since that state anew. The history keeps a range for each stretch of evenly spaced recorded states.

**Left.** [A fork with no later state](fork-after-the-last-state-is-unchecked.md).

**Since then,** `fork` [refuses any step whose state is not recorded](fork-after-the-last-state-is-unchecked.md), and `tests/postmortem/test_rebuilt_states.py` tests that instead.
