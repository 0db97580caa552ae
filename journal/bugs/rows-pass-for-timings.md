# A shrink dropped a rank's rows, since their container passed for timings (fixed before any release)

**How it showed.** Each rank had `log["took"].append(time.time())`, and a lambda put its own rows into `log["n"]`. A resume on fewer workers exited 0, without the last rank's rows.

**Cause.** [A container of timings may differ between ranks](../keepers.md). The source was searched for a list of ways in which other data could get there, and the list was short.
It missed nine of ten that were tried: among them a lambda, a bound `append`, a dict that holds the container, a `for` over its values, `loss if bad else dt`, and a record's id as a key.

**Fix.** The list is now of the harmless uses: arithmetic, a test, printing, and the writes that are judged anyway. Any other mention makes the container ordinary data, and the shrink is refused by name.

**What still goes with its rank.** All that [the program's own class](own-class-rows-pass-for-timings.md) does with a timing that it is given, and the keys of a dict in which it adds up timings.

**Tests.** `tests/state/test_timings.py` and `tests/interface/test_sole_keepers.py`, seen to fail.
