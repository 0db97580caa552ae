# A kill decided whether a sharded job was refused for its memory

**Found by** an independent test of sharded training.

**How it showed.** A job thawed a layer at step 5, and finished. With a kill at step 9, the new worker exited 2.

**Cause.** The check left out the layers that were frozen in the restored state.

**Fix.** It goes by the job's first state, so all its workers find the same.

**Test.** `test_a_worker_that_is_restored_after_a_thaw_plans_its_memory_as_the_first_did` in `tests/pytorch/test_sharded_optimizer.py`.

**Cost.** A job that outgrows its machines only by a thaw is never refused by name. Counting all frozen layers would refuse jobs that never thaw them.
