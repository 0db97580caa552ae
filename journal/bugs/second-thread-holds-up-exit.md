# A second thread in `step.result` held up a failed job's exit for 30 deadlines

**Found by** an independent test of the fixes for exits and waits. No release had it.

**How it showed.** Two threads waited for results when another rank failed. The launcher stayed for half an hour.

**Cause.** Only the thread that read the order to exit raised. The other waited for ever, and the main thread for it, in what now counted as a `finally` block.

**Fix.** The session keeps the order, and raises it at every later read.

**Test.** `test_a_failure_ends_every_thread_that_waits_for_a_result`, in `tests/launcher/test_farewells.py`.

**Cost.** None.
