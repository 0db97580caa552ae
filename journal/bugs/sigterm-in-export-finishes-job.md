# A handler of SIGTERM cut the export, and the pool finished

**Found by** an independent test of pools.

**How it showed.** Rank 0's machine was shut down during the export. The handler called `sys.exit(0)`, and the job counted as finished.

**Cause.** `Signals.loop_ended` gave the handler back when the loop ended.

**Fix.** It is given back only once the job is over for that worker.

**Test.** `test_a_handler_of_sigterm_does_not_cut_the_export` in `tests/faults/test_pool_exports.py`.

**Cost.** Code after the loop cannot use its handler to end early. A handler that is first set after the loop is still not held back.
