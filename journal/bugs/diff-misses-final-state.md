# `diff` missed the final state

**Found by.** An independent test of the operator's tools.

**How it showed.** Two finished jobs whose averages differed from step 70 of 100 were said to agree.

**Cause.** Only the states in commits were compared. A large state is in few of those, and the final
one in none.

**Fix.** States are taken from commits and checkpoints alike, up to the one after the last common
step. `diff` says where they last agreed, and that they are unchecked from there on.

**Test.** `test_diff_compares_the_final_states`, in `tests/postmortem/test_verdicts.py`.

**Cost.** None.
