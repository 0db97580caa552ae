# Data that the step function changes first never gets the mark `(read)` (open)

**Found by** asking why the mark had vanished after a restore, in `empty-checkpoint-called-lossy.md`.

**How it shows.** The step function fills in a default in step 0, a pass changes that value at step 10, and the function uses it from step 90. A worker that is replaced at step 69 lacks
the change. The job exits 0 with 107.5 for 110. With the default set before the loop, it is right.

**Cause.** What changes before a process's first pass is taken for the step function's own cache, for good. After a restore that first pass is a later one, so data that had the mark can lose it.

**Why it is open.** A search cannot tell who made a change, unless there is one on each side of every pass. Marking all that the step function changes would mend it, and would send
each job with a cache back to a checkpoint for every new worker. Neither was built.

**Test.** `tests/open/test_body_and_pass.py` is expected to fail.
