# A change to earlier entries of `log_history` was lost at a resume

**Found by** an independent test of the Trainer.

**How it showed.** A callback annotated earlier entries, and after a resume they lacked that.

**Cause.** `History` compared only the entries of a pass, and the one before them.

**Fix.** After each pass, every entry is compared with a copy. Only one that differs, or that holds a list or a dict, is encoded again.

**Test.** The way `annotates` of `test_a_job_that_resumes_on_fewer_workers_ends_as_the_stock_trainer_does`.

**Cost.** One comparison of dicts for each entry in each step, and a shallow copy of the log.
