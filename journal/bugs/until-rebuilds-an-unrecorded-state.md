# A past state that `run --until` had rebuilt passed for the job's

**Found** while mending [the same gap in `fork`](fork-after-the-last-state-is-unchecked.md).

**How it showed.** A pass sets a value of a large state from an environment variable, and the next pass overwrites it. `run --until` at that step, without the variable, exits 75 and saves another state than the job had. `export` and `fork` then took that checkpoint in silence, so it was also a way round the refusal of `fork`.

**Cause.** The ledger has no state of that step, and the next recorded one matches.

| Option | Verdict |
| --- | --- |
| Refuse `--until` there, as `fork` does | It would make `own_state` and the copies of inputs in the user's home needless. But it ends a documented use that is nearly always right. Its substitute, a run of an earlier fork, is compared with less: neither the steps' results nor the next state |
| Save it, and have the readers doubt it | Chosen. It is what they do with a spoilt or an unmatched state |

**Fix.** The history notes each such checkpoint. `fork` refuses it, and so do `export` and `load_state` unless they are given its number.

**What is left.** By its number it is still read, with a warning that says when it is wrong. A resume may begin from it, as it may rebuild that state anyway.

**Test.** `test_a_state_that_only_until_has_rebuilt_never_passes_for_the_jobs` in `tests/postmortem/test_rebuilt_states.py`.
