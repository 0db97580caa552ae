# Every named evaluation computed one part on all ranks

**Found by** `tests/programs`, before any release. `best_by_evaluation` called its function 30 times, and its plain twin 25.

**Cause.** The first fix of `14-named-evaluation-mixes-functions.md` audited every call, though a run without faults is to repeat none.

**Fix.** Only a rank whose function reads other values is audited. See `../named-evaluations.md`.

**Test.** That program, unchanged, and `test_a_named_function_that_is_alike_on_all_ranks_repeats_no_part`.
