# `sys.exit(0)` after an alarm stopped the job at every run

**Found by.** A reading of the fix for signals. It was then reproduced on real processes.

**How it showed.** A pass handled SIGALRM and then called `sys.exit(0)`. The job exited 75 with "The
same command resumes it", and each resume did the same.

**Cause.** An alarm may be the program's own time limit, so an exit in its pass counts as a stop.

**Fix.** The rule stays, and the message and the manual now say that `break` ends the job.

**Test.** `test_an_exit_after_an_alarm_is_a_stop_that_says_how_to_end_the_job`, in
`tests/interface/test_leaving_unseen.py`.

**Cost.** None.

**Other ways.** Counting only an exit from within the handler would end a job for good whose handler
sets a flag, or raises an error that the pass answers by `sys.exit(0)`, perhaps with half an update.
