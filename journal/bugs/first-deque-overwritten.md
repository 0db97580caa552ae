# A restore overwrote the arrays of a first deque

**Found by** an independent test of the fix of `first-best-called-carried`.

**How it showed.** A variable named the state's first deque of arrays, and the loop put a new deque in the state. After a resume the variable had the
saved values, and the job ended wrongly with exit 0.

**Cause.** A restore spared the arrays of a dict, list or tuple that the state had left, but not those of a deque. That was as in 0.3.0, where the
variable was called carried, so a short job replayed from step 0. The fix of that false warning took the cover away.

**Fix.** `Identities.spared_arrays` takes every kind in `CONTAINERS`. The search for carried data goes by the same set (see `first-object-overwritten`).

**Test.** `test_the_arrays_of_a_first_deque_that_the_state_has_left_outlive_a_restore` in `tests/state/test_identities.py`.

**Cost.** A restore makes new arrays for such a deque.
