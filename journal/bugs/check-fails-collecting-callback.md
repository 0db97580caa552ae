# `check` failed a program whose `on_metrics` callback collects its rows

**Found by** an independent test of the operator's tools. This round's comparison of carried data caused it.

**How it showed.** Exit 4, with "a resume from step 7 leaves rank 0 with another `rows`". Real resumes had every row.

**Cause.** A repeat delivers no metrics. So the repeat from step 0 never changed `rows`, and only what both runs had changed could count as varying.

**Fix.** What the whole repeat leaves unchanged counts as varying too. So `check` says nothing about such a callback's data.

**Test.** `test_a_callback_that_collects_its_rows_passes`, in `tests/postmortem/test_check.py`.

**Cost.** None.
