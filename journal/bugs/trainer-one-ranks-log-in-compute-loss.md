# What only rank 0 logs in `compute_loss` depends on the workers

**Found by** an independent test of the Trainer. It is open.

**How it showed.** `compute_loss` calls `self.log` under `if self.is_world_process_zero()`. On two workers the logged mean was 5.08, where the stock Trainer on one has 5.56. The test reported that a resume on other workers exits 4.

**Cause.** Such values are among a slot's sums, so the step's results depend on which slots rank 0 computed.

**Fix.** None was built. If every worker passed for rank 0 in a slot, a `wandb.log` under the same guard would fail on the other ranks. If only slot 0 did, the logs of one worker would change. Leave the guard out: the mixin averages over all slots.

**Test.** tests/open/test_trainer_gaps.py, which is expected to fail.
