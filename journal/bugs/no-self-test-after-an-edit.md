# A job with carried data has no self-test at its first resume after an edit

Open. **Found by** listing what the fix of [`self-test-skipped-with-carried-data`](self-test-skipped-with-carried-data.md) had left.

**How it shows.** A program appends to a list and draws from libc's `rand`. After an edit of a printed word, its resume exits 0. Without the edit it exits 4.

**Cause.** Such a job's self-test needs a checkpoint first, which would replace the one with the earlier program's data while the edit may yet be refused.

**Why it is open.** No fix was tried.

**Test.** An expected failure in `tests/open/test_hidden_counts.py`. It passes without the edit. `--recover lossy` has no test.
