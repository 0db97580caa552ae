# A replay overwrites the metrics that a step has recorded

This bug is open. It was found by an independent test of the operator's tools, at commit d97963f.

## How it showed

The body records a timing in `step.metrics`. The job is stopped at step 10 and resumed, or is run
with `--until 5` later.

Expected: `steps` goes on listing what it listed before.

Got: steps 9 and 4 now have the values of the replay. The control lists the steps twice with no
replay.

You can hit it if you record timings or other unrepeatable numbers in `step.metrics`, and stop and
resume the job.

## Cause

The next commit or checkpoint carries the replayed pass's metrics (`protocol/leader/commits.py`,
`protocol/leader/closing.py`), and `postmortem/series.py` lets the last entry win.

## Test

`test_a_replay_leaves_recorded_metrics_alone` in `tests/open/test_operator.py` asserts the right
behaviour, and is marked as an expected failure.
