# A handler of SIGTERM that was set after the loop cut the export, and the job finished

**Found by** following up [the same bug with an earlier handler](sigterm-in-export-finishes-job.md), which an independent test had found.

**How it showed.** The handler exited 0 before the export, and so did the job. One that was set in the pass of a `break` did the same.

**Cause.** Only the handler that the loop had held back was guarded.

**Fix.** From the loop's end on, a launched worker guards each handler as it is set. `signal.getsignal` still gives the program its own. `os._exit` inside one counts as a kill too.

**Test.** `test_an_export_that_a_late_handler_of_sigterm_cuts_runs_again` in `tests/launcher/test_lost_work.py`.

**Cost.** Two functions of `_signal` are wrapped after the loop. A program whose handler only sets a flag or raises another exception, and which then ends with 0, is believed.
