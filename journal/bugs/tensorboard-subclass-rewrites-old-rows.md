# A logger's subclass wrote today's values under old steps

**Found by** an independent test of [the fix of a gap](own-tensorboard-logger-loses-a-row.md), which caused it for TensorBoard. It was never released.

**How it showed.** After a plain stop and resume, a column that came from a clock, or from data that had changed since the last log, had today's value at every earlier step.

**Cause.** An unmarked subclass got all earlier rows, and the mark came only with the next log.

**Fix.** TensorBoard's subclass gets only the last step's rows. And a subclass hears any earlier row only if the restore has changed nothing that it can reach.

**Cost.** Two more digests at each start.

**What is left.** A clock's reading, in a subclass of another logger, is listed with [the lost rows](own-wandb-logger-with-memory-loses-rows.md).

**Test.** `test_nor_does_it_get_one_that_has_changed_since_the_last_log`, whose two cases failed before, and the test after it.
