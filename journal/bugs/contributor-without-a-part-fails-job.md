# A step function that needs a part failed a job with `balance`

**Found by** a fault test that failed under load, and an independent reading of how it was then eased.

**How it showed.** The step function took `max` of its parts' values, and there were more slots than workers. With no fault, the job exited 1 at step 0, or turned a sound machine away.
The manual says that such a job only stops covering.

**Cause.** Only a follower's failure was put down to the lack of a part. But a machine that contributes can leave a worker out too: the leader gives a slow one fewer slots than it has workers,
and one with more workers than cores lets some rest.

**Fix.** A worker's second crash at a step, if it has no slot then, also sets `needs_parts`. Its machine then lets no worker rest, and deals again if the others have taken a new worker's share.
The leader drops its counts, and later ones leave a slot for each worker. Those crashes still count, so a program that always fails ends as soon as before.

**An attempt that failed.** Without the new deal, the others computed all slots while the successor started, and it failed a third time.

**Test.** `test_a_body_that_fails_without_a_part_gets_one`, on real processes. Its three cases failed before the fix. Hooks make one machine seem slow, or each seem to have one core.

**Cost.** Such a program loses up to two starts of a worker on each machine that leaves one out. A worker with no slot that crashes twice for another reason turns covering off too.

**Not covered.** With fewer slots than workers, some rank has no part, and the job exits 1.
