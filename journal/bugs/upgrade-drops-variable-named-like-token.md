# An upgrade dropped a change to `SORT_KEY`

**Found by** an independent test of an earlier fix.

**How it showed.** A resume of 0.5.0's checkpoint gave other weights, with exit 0.

**Cause.** The fix for stale tokens skipped such a variable whenever the saver's first value was unknown, and took any `_KEY` for a credential.

**Fix.** It is skipped only if the first values are known to differ, and fewer names count.

**Test.** `test_a_credential_is_restored_if_the_saver_noted_no_first_one`.

**Cost.** The first resume after an upgrade can still put a stale token back.
