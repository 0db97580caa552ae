# A Trainer whose callback kept `log_history` could not resume on fewer workers

**Found by** an independent reading of a changed test. The fix of `trainer-log-history-is-no-plain-list` had caused it.

**How it showed.** The resume exited 2, and named the callback's attribute.

**Cause.** The kept list was carried data, and each rank's had its own timings.

**Fix.** Between passes the list holds its entries without the Trainer's timings. Passes, loggers and the code after the loop get the real ones.

**Test.** The way `history` of `test_a_job_that_resumes_on_fewer_workers_ends_as_the_stock_trainer_does` shrinks again. It failed before.

**Cost.** `compute_loss` sees no timings in the log.
