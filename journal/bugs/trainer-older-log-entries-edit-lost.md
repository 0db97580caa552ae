# A change to earlier entries of `log_history` is lost at a resume

**Found by** an independent test of the Trainer.

**How it showed.** A callback annotated earlier entries, and after a resume they lacked that.

**Cause.** `History.note` compares only the entries of a pass, and the one before them.

**Fix.** None was tried, so it is open. Comparing all entries would cost each step time in proportion to the log.

**Test.** tests/open/test_trainer_gaps.py, which is expected to fail.

**Cost.** None.
