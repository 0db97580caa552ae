# `launch --until` is refused at most steps before an edit (fixed in part)

**Found by** an independent test of [the fix for edited programs](edited-program-rebuilds-wrong-state.md). 0.5.0 allowed it, and could save a wrong state.

**How it shows.** A job with a large state is launched with a new argument and `--until 3`. It exits 2, and advises `samestep fork`.

**Cause.** Only the earlier program can vouch for a state that the ledger lacks, and only `samestep run` and `fork` reran it.

**Fix.** A `launch` on one host reruns it too, by the same code.

**Test.** `tests/launcher/test_until_before_an_edit.py`.

**Cost.** One more replay, as under `run`.

**What is left.** Several hosts, and pools. The refusal ends their run, so those that wait for the rerun would have no leader to say that it goes on, or has failed. They would hang where they now exit 2, so that was not built. It is an expected failure in `tests/open/test_saved_gaps.py`.
