# A fork was refused for a variable that the program sets

**Found by** an independent test of recent fixes, on real processes. No release had it.

**How it showed.** A program with a large state put a new `uuid4` in `WANDB_RUN_ID` before `join`, read it, and crashed after step 10. `fork --at 10` always exited 2.

**Cause.** [An attempt to check such a fork](fork-after-the-last-state-is-unchecked.md) compared the variables as they were at `join`, and not as the process was given them.

**Fix.** That attempt was undone.

**Test.** `test_a_fork_before_a_crash_may_give_a_variable_another_value`.

**Cost.** That fork is unchecked again.

**Since then,** `fork` [refuses any step whose state is not recorded](fork-after-the-last-state-is-unchecked.md), and `tests/postmortem/test_rebuilt_states.py` tests that instead.
