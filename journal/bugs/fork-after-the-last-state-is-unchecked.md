# A fork after the last recorded state is not compared (open)

**Found** while mending [a related bug](fork-takes-own-mistake-for-a-glitch.md).

**How it shows.** A job with a large state uses an environment variable in the update of step 9, and crashes after step 10. `fork --at 10` without the variable exits 0 with another state than the job had.

**Cause.** The ledger has no later state, and no later result depends on the update. `fork` also goes on if a later step raises an error, and says so.

**Why it is open.** The ledger is the same with and without the variable, so nothing can refute the rebuilt state. The only fix is to refuse every such fork, which is the usual way past a crash. That was not built.

**Test.** An expected failure in `tests/open/test_saved_gaps.py`.
