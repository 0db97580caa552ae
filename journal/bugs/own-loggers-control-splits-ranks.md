# A logger's subclass cannot steer a job of several workers (open)

**Found by** an independent test of the Trainer.

**How it showed.** An `on_log` set `control.should_training_stop`. On two workers the job exited 3, with "rank 0 left the loop". 0.5.0 ignored that stop in silence.

**Cause.** Loggers run on rank 0 alone.

**What was done.** The job exits 2 at the first such change, and names the logger and the remedy.

**Why it is open.** The right result needs every rank to hear the log, where a subclass may use a writer that only rank 0 has, or needs rank 0's `control` to be sent to the others. Neither was built.

**Tests.** `test_a_logger_that_steers_only_rank_0_is_named`, which failed before, and an expected failure in `tests/open/test_early_loggers.py`.
