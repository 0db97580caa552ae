# `fork` can keep a wrong state when the next step does not match (open)

**Found by** running [a lead](../leads-on-saved-state.md) that had been judged harmless by reading.

**How it shows.** A job with a large state uses an environment variable in its update from step 9 on. `fork --at 10` is given without that variable. Step 10 does not match, so `fork` says that it rebuilds the state "without that check", and exits 0. The fork ends with 236,196 for 157,464.

**Cause.** `_checked_rerun` does without a later step that the job's own program cannot repeat, so that a job can be forked just before a glitch. Variables are not recorded, so this counts as the job's own program.

**Why it is open.** The ledger has no state of step 10, and only digests of its results. So a wrong update in the rerun's step 9, and a glitch in the job's step 10, leave the same evidence. `test_a_later_step_that_cannot_be_repeated_does_not_keep_the_job_from_a_fork` requires the fork in the second case. No change was tried.
Refusing both, with the advice to fork one step earlier, would mend this reproduction at the cost of that one.

**Test.** An expected failure in `tests/open/test_saved_gaps.py`.
