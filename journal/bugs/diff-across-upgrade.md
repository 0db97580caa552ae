# `diff` took two releases' digests for two states

**Found by.** An independent test of the operator's tools.

**How it showed.** A job that looks into `optimizer.state`, run once by 1f57569 and once by 0.3.0,
was said to part at step 1.

**Cause.** The releases digest such a state differently. The ledger says which way was used, and
`diff` did not look.

**Fix.** Digests that were taken in different ways show sameness if they are equal, and nothing if
not. The results are still compared, and `diff` says that the states are unchecked.

**Test.** `test_diff_does_not_compare_digests_that_two_releases_took_differently`, in
`tests/postmortem/test_verdicts.py`.

**Cost.** Across those releases, a true difference shows only once it reaches a result.
