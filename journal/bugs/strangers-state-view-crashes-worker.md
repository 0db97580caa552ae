# A view in a saved `state` pointed outside its array

**Found by** an independent test of an earlier fix.

**How it showed.** A stranger's strides ended the worker with SIGSEGV.

**Cause.** As in [the carried view](strangers-view-crashes-worker.md).

**Fix.** Both go through `view_in`.

**Test.** `test_a_view_stays_within_its_base` tests that function.

**Cost.** None.
