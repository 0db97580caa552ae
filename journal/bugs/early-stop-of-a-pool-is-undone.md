# The next machine undid the stop of a pool that had not begun

**Found by** an independent test of pools.

**How it showed.** A pool with its own coordinators was waiting for its least, and was stopped. The next machine began a new set, and the job waited again.

**Cause.** Machines learn of a stop from the shared history, and a job with no view has none.

**Fix.** The closed set's sign then carries the stop, and `resume` answers it as it does any other.

**Test.** `test_a_pool_that_is_stopped_before_it_has_begun_stays_down`.
