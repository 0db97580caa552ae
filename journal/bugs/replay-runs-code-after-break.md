# `replay` ran the code after a `break`

**Found by.** An independent test of the operator's tools.

**How it showed.** Replaying the last step of a job that had ended by `break` ran its export twice.

**Cause.** The program ran on from a `break` without waiting, so it never got the order to exit.

**Fix.** It waits at the `break`, and the order is raised there as `SystemExit`. The same holds in a
fork and in a refused resume. `../loop-end.md` has the design, and the options that lost.

**Test.** `test_a_replay_does_not_run_the_code_after_a_break`, in `tests/interface/test_leaving.py`.

**Cost.** None.
