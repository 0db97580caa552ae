# A fork with the old script failed after a fix

**Found by** an independent test of recent fixes, on real processes. No release had it.

**How it showed.** A job with a large state crashed after step 10, and went on with a fix. `fork --at 9 -- old.py`, with the script that had run those steps, exited 1 with the old crash. So did a fork with the old arguments or file of settings.

**Cause.** Since [the fix of a fork at an edit](fork-at-an-edit-has-a-state-the-job-never-had.md), the rerun goes past the crash, and only the edit could do without the later steps.

**Fix.** So can the program that committed the step. Its state counts only if the edit rebuilds the same one, and a recorded state checks that.

**Test.** `test_the_script_that_crashed_rebuilds_a_state_that_its_fix_agrees_with`.

**Cost.** Such a fork takes three reruns. [Some are still refused](fork-with-the-old-script-fails-after-a-fix-rest.md).

**Since then,** `fork` [refuses any step whose state is not recorded](fork-after-the-last-state-is-unchecked.md), and `tests/postmortem/test_rebuilt_states.py` tests that instead.
