# `launch --until` is refused at most steps before an edit (open)

**Found by** an independent test of [the fix for edited programs](edited-program-rebuilds-wrong-state.md). 0.5.0 allowed it, and could save a wrong state.

**How it shows.** A job with a large state is launched with a new argument and `--until 3`. It exits 2, and advises `samestep fork`.

**Cause.** Only the earlier program can vouch for a state that the ledger lacks, and only `samestep run` and `fork` rerun it.

**Why it is open.** Under `launch`, one host would have to rerun the job alone while the others wait for its digest. That was not built.

**Test.** `tests/open/test_saved_gaps.py`, as an expected failure.
