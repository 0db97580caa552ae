# A fork before an edit compared no state

**Found by** an independent test, on real processes. 0.5.0 has it too.

**How it showed.** An update used an environment variable. The job was killed at step 10, and resumed with a new comment. `fork --at 9` without the variable exited 0 with 9 for 11, though the ledger had the state of step 20.

**Cause, fix and cost.** Those of [a fork at an edit](fork-at-an-edit-has-a-state-the-job-never-had.md). This fork now exits 4.

**Test.** `test_a_state_after_an_edit_checks_a_fork_before_it`.

**Since then,** `fork` [refuses any step whose state is not recorded](fork-after-the-last-state-is-unchecked.md), and `tests/postmortem/test_rebuilt_states.py` tests that instead.
