# A skipped loop was refused for a copy that the program fills anew

**Found by** an independent test of [the refusal of programs that need both states](skipped-loop-has-one-state.md), which caused it.

**How it showed.** `served = deepcopy(model)` stood above the guard, and `served.load_state_dict(...)` below it. The rerun exited 2.

**Cause.** Only an assignment to the variable counted as replacing its value.

**Fix.** So does a first use by `load_state_dict`, `copy_`, `copyto` or `[:] =`.

**Test.** `test_it_may_fill_a_copy_anew`, and the reproduction.

**What is left.** Another way to refill it, or a first value that goes only to a logger, is still refused. The program can go through its loop.
`tests/open/test_skipping_reruns.py` has an expected failure for a refill by `put`.
