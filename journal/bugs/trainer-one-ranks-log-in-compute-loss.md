# What only rank 0 logged in `compute_loss` depended on the workers

**Found by** an independent test of the Trainer.

**How it showed.** `compute_loss` calls `self.log` under `if self.is_world_process_zero()`. On two workers the logged mean was 5.08, where the stock Trainer on one has 5.56. The test reported that a resume on other workers exits 4.

**Cause.** Such values are among a slot's sums, so the step's results depended on which slots rank 0 computed.

**Fix.** Every worker passes for rank 0 in the loss, if the program's code that it can reach asks for the rank only to guard calls of `self.log`, or of a method that does nothing else. The logs are then one worker's at any size.

**Test.** The ways `rank_0_logs` and `logs_by_method` of `test_a_job_that_resumes_on_fewer_workers_ends_as_the_stock_trainer_does`, and `test_a_loss_keeps_its_rank_unless_that_only_guards_logs`.

**Cost.** Such a job of 0.5.0 on several workers has other logged values in its last step, so its resume should exit 4. That was not run.

**What is left.** If the rank guards anything else too, each worker keeps its own, since a `wandb.log` would fail on the others. The logs then still depend on the workers, against the rule for step functions.
