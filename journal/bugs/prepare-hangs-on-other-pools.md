# `prepare` still hung on four kinds of pool

**Found by** an independent test of the fix of `prepare-shares-event-loop`.

**How it showed.** The job made no step if `prepare` used a `ThreadPoolExecutor` after `gc.freeze()`, a pool of
`multiprocessing`, a `ProcessPoolExecutor`, or an event loop that another thread runs.

**Cause.** The search for pools skipped frozen objects, and knew only one kind.

**Fix.** A preparer thaws the heap for the search. The kinds that cannot be renewed are refused by name when
`prepare` uses them. A loop is not started again, since that would run the program's other tasks in every preparer.

**Test.** `test_prepare_may_use_a_pool_of_threads_that_is_frozen` and the two tests after it, in
`tests/interface/test_prepare_beside_the_program.py`. The hangs were seen on real jobs, and these tests were not
run before the fix.

**Cost.** A program must make such a pool in `prepare`. A thread of the program's own that serves a queue is not
seen, and a wait for it still ends only at the deadline.

That remainder is open, and has an expected failure in `tests/open/test_stalls.py`.
