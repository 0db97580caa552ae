# `run --until` saves a past state that nothing has checked (open)

**Found** while mending [the same gap in `fork`](fork-after-the-last-state-is-unchecked.md).

**How it shows.** A pass sets a value of a large state from an environment variable, and the next pass overwrites it. `run --until` at that step, without the variable, exits 75 and saves another state than the job had. `export` and `fork` then take that checkpoint.

**Cause.** The ledger has no state of that step, and the next recorded one matches.

**No fix was tried.** The refusal that `fork` has would close it. It would also make `own_state` and the copies of inputs in the user's home needless.

**Test.** An expected failure in `tests/open/test_saved_gaps.py`.
