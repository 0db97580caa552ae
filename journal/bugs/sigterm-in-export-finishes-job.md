# A handler of SIGTERM cut the export, and the pool finished

**Found by** an independent test of pools.

**How it showed.** Rank 0's machine was shut down during the export. The handler called `sys.exit(0)`, and the job counted as finished.

**Cause.** `Signals.loop_ended` gave the handler back when the loop ended.

**Fix.** If that handler exits, the worker counts as killed, so the code after the loop runs again.

**A failed attempt.** Holding the handler back until the job was over [made a stop hang](sigterm-after-loop-never-heard.md).

**Test.** `test_a_handler_of_sigterm_does_not_cut_the_export` in `tests/faults/test_pool_exports.py`.

**Cost.** Such an exit runs `finally` blocks, but no `atexit` functions. A handler that is first set after the loop, or that calls `os._exit`, was [covered later](late-sigterm-handler-finishes-job.md).
