# A fork at an edit had a state that the job never went on from

**Found by** an independent test, on real processes. 0.5.0 has it too.

**How it showed.** A job with a large state was killed after step 10, and resumed with an edit that changed that pass. `fork --at 11` exited 0, and the fork ended with 29 for 30. If the edit had mended a crash, the fork met that crash again.

**Cause.** The state was rebuilt by the program that had committed step 10, but the job went on from the edit's replay. The rerun also ended at the edit, so it compared no state.

**Fix.** A fork's rerun uses the last program that replayed those steps before a state was recorded, and goes on to that state. So does the proof for `--until`.

**Test.** `test_a_fork_up_to_an_edit_has_the_state_that_the_job_went_on_from`.

**Cost.** Such a fork computes more steps, and a script that it is given must repeat the edit's. `replay` still runs a step with the program that committed it.

**Since then,** `fork` [refuses any step whose state is not recorded](fork-after-the-last-state-is-unchecked.md), and `tests/postmortem/test_rebuilt_states.py` tests that instead.
