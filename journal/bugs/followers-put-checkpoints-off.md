# Followers put an unsharded job's checkpoints off (open)

**Found by** [the bad hour](../churn.md). With a checkpoint due every three steps, the loss of all machines went back seven.

**Cause.** A periodic checkpoint waits until no follower owes a pass, or until it is overdue. Under churn some newcomer nearly always follows. The test shows this wait. The logs only fit it.

**Bounded.** Once it is overdue, the job [pauses for it](../overdue-checkpoints.md).

**Why it is open.** Until then it still waits. A checkpoint beside a follower could lose that follower's pass, and to recall it costs about a step.

**Test.** `test_a_checkpoint_does_not_wait_for_a_follower_that_keeps_up` is expected to fail.
