# A kill left a gap in a subclass of TensorBoard's logger

**Found by** an independent test of the Trainer. It was a regression of [this fix](logger-subclass-hears-logs-twice.md), and was never released.

**How it showed.** Rank 0 of three was killed in a pass, before its log. TensorBoard lacked that step's loss and evaluation for good, and the job exited 0.

**Cause.** A program's own `on_log` had come to hear each log in its pass, which a new rank 0 does not run again. But TensorBoard's logger was still taken to have all earlier rows.

**Fix.** An unmarked subclass gets the last step's rows again. A marked one is rank 0's own data, so its lost pass is replayed.

**Cost.** Those rows may repeat.

**An attempt that failed.** It first got all earlier rows, and [wrote today's values under them](tensorboard-subclass-rewrites-old-rows.md).

**Not tested.** Under `balance`, a rank 0 that is several passes behind may lose more than one.

**Test.** `test_a_kill_of_rank_0_leaves_no_gap_in_a_subclass_of_tensorboards_logger`, which failed before. The script that showed it passes.
