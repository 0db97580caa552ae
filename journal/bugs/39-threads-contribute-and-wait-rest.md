# A job exited 3 while its threads were still computing

**Found by** an independent test of the gaps that the journal and the manual had listed.

**How it showed.** Each rank's thread computed for over three deadlines, while the main thread waited for its key.

**Cause.** Such a wait got three deadlines, whatever the worker did.

**Fix.** While the kernel shows the worker at work, it gets up to 30 deadlines more.

**Test.** `test_a_thread_that_keeps_at_work_may_take_over_three_deadlines` in `tests/interface/test_threads.py`.

**Cost.** A key that is really missing is named later, if a thread keeps busy.
