# A shrink drops the rows that a program's own class stores with a timing

It is what [`rows-pass-for-timings`](rows-pass-for-timings.md) left.

**How it shows.** Each pass calls `log.update(time.time())`, and that method stores the timing together with data of its rank. A resume on fewer workers exits 0, without the last rank's rows.

**Cause.** `state/outside/timings.py` judges an object by what the loop gives it, and does not read the method. An object that gets only timings may differ between ranks, and leave with one.

**Fix.** If `add`, `append` or `update` reads a global variable or another object's attribute, what it writes is no timing. A shrink of such a job now exits 2, as for any rank's own data.

**Test.** `test_a_shrink_does_not_drop_the_rows_that_a_class_stores_with_a_timing`, in `tests/state/test_timings.py`.
