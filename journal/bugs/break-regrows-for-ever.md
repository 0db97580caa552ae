# A job that ended by `break` shrank, replayed and grew back for ever

**Found by** an independent test of the fixes for exits and waits. No release had it.

**How it showed.** Under `balance`, one machine's workers hung before `join`. The job left it out, replayed to the `break`, took it back, and began again.

**Cause.** The machine was kept out only until a step passed, and a replayed step counted.

**Fix.** It is kept out until the next commit, and the job does not grow for it.

**Test.** `test_a_job_finishes_without_a_worker_that_cannot_start`, in `tests/simulation/test_wait_stories.py`.

**Cost.** None.
