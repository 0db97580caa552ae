# A job with carried data had no self-test at its first resume after an edit

**Found by** listing what the fix of [`self-test-skipped-with-carried-data`](self-test-skipped-with-carried-data.md) had left.

**How it showed.** A program appended to a list and drew from libc's `rand`. After an edit of a printed word, its resume exited 0. Without the edit it exited 4.

**Cause.** Such a job's self-test needs a checkpoint first, which would replace the one with the earlier program's data while the edit may yet be refused.

**Fix.** The test moves to the next step, since the first commit accepts the edit.

**Test.** `test_after_an_edit_hidden_state_is_found_one_step_later`, in `tests/interface/test_self_test_with_data.py`.

**Cost.** One checkpoint and one worker's start. One step is committed before the test.

**What is left.** A job with carried data has no self-test under `--recover lossy`, which accepts that a restart loses data.
