# The worker that a self-test restarts writes no ending

Open. **Found by** listing what the fix of [`self-test-runs-cleanup-mid-job`](self-test-runs-cleanup-mid-job.md) had left.

**How it shows.** Each process writes `[` to a file of its own, and an exit handler writes `]`. After a stop and a resume with no fault, one file lacks its `]`.

**Cause.** That worker closes its files, but runs no `finally` block or exit handler.

**An attempt that failed.** It once ran them. One removed the data that the other ranks were reading, and the job exited 1. Nothing else has been tried.

**Test.** An expected failure in `tests/open/test_self_test_gaps.py`.
