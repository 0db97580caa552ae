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

**Cost.** A program must make such a pool in `prepare`.

**A thread of the program's own.** No search finds the queue that such a thread serves, and to start the thread again would
repeat whatever else it does. So the wait itself is found (`system/deadlock.py`). While a worker waits for a value, it looks at the
preparer every 2 s. If all its threads sleep on private futexes with no time-out, and none has run since the last look, only a
signal could wake one. The worker then fails, as `lock-at-fork-ends-job.md` says, and names the threads that the fork left behind. That also covers a lock that was held
at the fork. The worker raises the error, since an `except` in `prepare` could turn it into a value.
`test_a_wait_for_a_thread_of_the_programs_is_refused_by_name` hung before, and `test_a_wait_that_can_end_is_never_refused` guards
the other side. It costs one `poll` for each part.

**A function that polls,** or that waits while another of its threads wakes, gives no such proof. So the worker also fails once a preparer has been *secluded* for ten minutes:
it has moved no byte, used under 5% of a core, and been seen only asleep or in private waits. Three workers fail so before the job does. A pool's wait for its corpus repeats its notice every four minutes, and so does not count.
`test_polling_for_a_thread_of_the_programs_is_refused_by_name` shows it, with a shorter limit. The cost is that a correct `prepare` fails if it polls for ten minutes in silence, as for a file's existence.

**Still open.** A function that logs or spins while it polls cannot be told from a slow one. Nor is a wait
found on a processor other than x86-64 and ARM64, or where `/proc` hides system calls. The expected failure is in
`tests/open/test_stalls.py`.

**An attempt that failed.** A preparer refused `put` on any `queue.Queue` that a thread was waiting on at the fork. The expected failure then passed.
But a job whose `prepare` only hands a record to a logging thread, and awaits no answer, went from exit 0 to exit 2. So it was taken out.
