# The loop's start raised `SystemError` in another thread

**Found by** an independent test of ordinary programs.

**How it showed.** A thread that was inside `tuple(generator)` when the loop began got `bad argument to internal
function`, and the job exited 1 with no fault.

**Cause.** The search for an `enumerate` around the loop walked `gc.get_objects()` in Python. That list holds each
tuple that is being built, and CPython refuses to resize a tuple that anything else holds. The same search took any
running generator for the loop's, even one of another thread.

**Fix.** `kinds.living` makes, filters and drops the list within one call, so no other thread runs meanwhile. Both
searches use it. Only a generator on this thread's stack counts as the loop's.

**Test.** `test_another_thread_may_build_tuples_and_count_while_the_loop_begins` in `tests/state/test_carried.py`.

**Cost.** The list is made twice, once at the loop's start.

**What failed.** The first version still failed, since `id` raises an audit event, and the worker's audit hook is Python code that
lets other threads in. A collection during the call could do the same, so the collector is off meanwhile.
The second read the list through `itertools.tee`, whose first block was itself in the list. That cycle kept every object.
