# `replay` meets a crash that an edit has mended (open)

**Found by** an independent test, along with [a fork at an edit](fork-at-an-edit-has-a-state-the-job-never-had.md).

**How it shows.** The pass of step 10 raises an error. The user mends the script, and the job resumes and ends. `replay --step 10` then exits 1 with the old error. With the mended script as its argument it exits 0, and so does `--step 11`.

**Cause.** `replay` runs a step with the program that committed it, and a step is committed before its pass.

**Why it is open.** No fix was tried.

**Test.** An expected failure in `tests/open/test_objects_and_edits.py`.
