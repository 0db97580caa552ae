# A saved view pointed outside its array

**Found by** an independent test of an earlier fix.

**How it showed.** A view with a stride of 2**62 ended the worker with SIGSEGV.

**Cause.** The bounds were left to `np.ndarray`, whose check overflows.

**Fix.** `view_in` checks them with Python's integers, for carried data and for the views in `state`.

**Test.** `test_a_view_stays_within_its_base`.

**Cost.** None.
