# A callback lost the name of a result

**Found by** an independent test of the fix for [metric-hides-result-of-its-name](metric-hides-result-of-its-name.md).

**How it showed.** With a metric `loss` at every fifth step, the other rows had only `loss (2)`, and a callback that read `loss` failed the job.

**Cause.** The callback's rows kept the numbered name from the first difference on.

**Fix.** A callback's row numbers the result only if that row has a differing metric.

**Test.** `test_a_sum_and_a_mean_have_a_column_each`.

**Cost.** A logger still gets sums and means under one name, as with 0.5.0.
