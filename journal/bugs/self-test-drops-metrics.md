# The metrics of the pass before a trial were lost in a replay

**Found by** an independent test of the cluster under load and faults.

**How it showed.** With `--self-test --recover origin`, a metric that was set under `if not step.replayed` was missing for step 1.

**Cause.** A `Trial` records the state, so the pass before it counts as done, and a replay skips the metric. Its only copy was in the
`Trial`, which nothing read.

**Fix.** `samestep steps` and `status` read a trial's metrics and late metrics as they read a checkpoint's. So ledgers that earlier
releases wrote show the missing values too.

**Test.** `test_the_metrics_of_the_pass_before_a_trial_outlive_a_replay`.

**Cost.** None.
