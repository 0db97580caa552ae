# `prepare=` hangs on other pools and loops of the program (open)

**Found by** an independent test of the fix of `prepare-shares-event-loop.md`.

**How it shows.** With no fault, the job took no step in 60 s when `prepare` used one of these, made before the loop. Each works in the step's own function.

| What | Why |
| --- | --- |
| A `ThreadPoolExecutor`, after `gc.freeze()` | `gc.get_referrers` skips frozen objects, so the pool is not found |
| A `multiprocessing.pool.ThreadPool` | It is not renewed |
| A `ProcessPoolExecutor` that has been used | The same |
| An event loop in a thread, with `run_coroutine_threadsafe` | It gets a new selector, but nobody runs it |

**Cause.** A preparer is a fork, and keeps no other thread. `worker/prepare/revival.py` renews only the `ThreadPoolExecutor`s that the collector lists, and loops that are not running.

**Not fixed.** No fix has been tried. A preparer could stop the job by name when work is given to a pool that it cannot renew.

**Test.** An expected failure in `tests/open/test_stalls.py`, for the second row.
