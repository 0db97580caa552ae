# A stop left a resumed pool open

**Found by** an independent test of the operator's tools.

**How it showed.** After `samestep resume --checkpoint-dir`, and before any machine came, `stop` exited 0. The next machine trained on.

**Cause.** `resume` leaves a mark in the folder, and `stop` never looked at it.

**Fix.** `stop` removes the mark. If a machine has claimed a set since, it puts the mark back and exits 2. A machine looks for the mark again after its claim, so one of the two sees the other.

**Test.** `test_a_stop_takes_back_a_resume_that_no_machine_has_heard`, in `tests/faults/test_pool_folders.py`. It failed before the fix.
