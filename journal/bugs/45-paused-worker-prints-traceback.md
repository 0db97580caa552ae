# A paused worker printed a traceback when it was replaced

**Found by** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** Beside its stack, the log had a `BrokenPipeError`, as if the program had crashed.

**Cause.** The agent woke the worker for 0.2 s to show its stack, but closed its link at once.

**Fix.** The link's socket stays open, unread, until the process is gone. It costs nothing.

**Test.** `test_a_paused_rank_that_is_replaced_reports_no_crash`.
