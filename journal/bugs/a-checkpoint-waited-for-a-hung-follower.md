# A checkpoint that was due stopped the job for a hung follower

**Found by** hanging one worker of a simulated pool of four, with steps of 1.2 s and a checkpoint every 30 s. It was covered at once, and later the job stood for 108 s.

**Cause.** An overdue checkpoint recalled the follower, and the step waited until its worker was evicted, after three deadlines. The checkpoint came no sooner for that.

**Fix.** No follower is recalled for a checkpoint or a resize while one has stood at the same step for a machine time-out. In 400 s the pool made 292 steps for 227, where 330 is calm.
To evict sooner would bring the machine back sooner too, but a worker that is only slow would lose its passes.

**Test.** `test_a_checkpoint_that_is_due_holds_no_step_up_for_a_hung_follower`.
