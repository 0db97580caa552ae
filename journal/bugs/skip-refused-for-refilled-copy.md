# A skipped loop was refused for a copy that the program fills anew (open)

**Found by** an independent test of [the refusal of programs that need both states](skipped-loop-has-one-state.md), which caused it.

**How it showed.** `served = deepcopy(model)` stood above the guard, and `served.load_state_dict(...)` below it. The rerun exited 2.

**Cause.** Only an assignment to the variable counted as replacing its value.

**An attempt that failed.** A first use by `load_state_dict`, `copy_`, `copyto` or `[:] =` also counted. That [lost exports](refill-rule-overwrites-export.md), and was taken back.

**Test.** `test_it_may_fill_a_copy_anew` is expected to fail.

**What is left.** A first value that goes only to a logger is refused too. The program can go through its loop.

Giving the copy its first value is no fix either. A program that fills it only inside the guard, after its loop, would then export the first weights.
