# Data that the step function changed first never got the mark `(read)` (fixed)

**Found by** asking why the mark had vanished after a restore, in `empty-checkpoint-called-lossy.md`.

**How it showed.** The step function fills in a default in step 0, a pass changes that value at step 10, and the function uses it from step 90. A worker that was replaced at step 69 lacked
the change. The job exited 0 with 107.5 for 110.

**Cause.** What changed before a process's first pass was taken for the step function's own cache, for good.

**Fix.** [Each pass is watched](../watching-the-pass.md), so a change that a pass makes is known to be one. That page has the bounds of the watch.

**Test.** `test_a_new_worker_has_what_a_pass_did_to_the_step_functions_own_data`, for five kinds of data. All five failed before.
