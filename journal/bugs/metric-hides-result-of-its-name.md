# `steps` mixed a result and a metric of one name in one column

**Found by** an independent test of the operator's tools.

**How it showed.** With the sum `loss` as a result and its mean logged in every fourth pass, the column read 2.5, 25, 25, 25.

**Cause.** A row was the two dicts, merged by name.

**Fix.** Once the two differ, the metric keeps the name and the result is numbered. So a logger that reads the metric is
unchanged, and `train`, whose two are equal, keeps one column. `steps` numbers the result in every row. `on_metrics` cannot
know later steps, and numbers it from the first difference on.

**Tests.** `tests/postmortem/test_namesakes.py`.

**Cost.** Each commit compares up to 16 results. A logger that read the name in a pass that did not set it now finds none.
A difference that only a follower's or a fork's late metric shows is numbered for `on_metrics` in that row alone.
