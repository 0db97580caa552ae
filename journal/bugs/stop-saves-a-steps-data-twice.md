# A stop saved one step's data twice

**Found by** an independent test of carried data.

**How it showed.** After a stop within a step and a resume, the step function's list had 248 rows for 240.

**Cause.** The checkpoint of the step under way took the carried data after the step function.

**Fix.** A vote says whether that data would be late. A stop then takes one more step, and a checkpoint that must be late is passed over by restores.

**Test.** `test_a_stop_within_a_step_does_not_save_what_that_step_has_collected`, and the reproduction.
