# `prepare=` hung on an asyncio loop that the program had made

**Found by** an independent test of ordinary programs.

**How it showed.** `prepare` called `run_until_complete` on a loop that was made before the job's loop began, and
the job stayed at step 0. A `ThreadPoolExecutor` that the program had used before hung in the same way.

**Cause.** The preparers are forked. They shared the loop's selector, and the sockets that wake it had been hung up
like any other inherited connection. A pool counted on idle threads, which a fork does not keep.

**Fix.** Each preparer gives the pools and the asyncio loops that it inherits threads, a selector and sockets of
their own (`worker/prepare/revival.py`). See also `prepare-hangs-on-other-pools.md`.

**Test.** `test_prepare_may_use_an_event_loop_that_the_program_has_used` and
`test_prepare_may_use_a_pool_of_threads_that_the_program_has_used` in
`tests/interface/test_prepare_beside_the_program.py`. Both hung before.

**Cost.** Two searches of the heap when a preparer starts. The code sets private attributes of Python's classes,
and CI runs its tests on 3.11 and 3.13.
