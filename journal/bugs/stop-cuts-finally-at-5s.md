# A stop killed a `finally` block after five seconds, and said nothing

**Found by** an independent test of how programs end.

**How it showed.** An export of eight seconds was cut in mid-write, over the one before. The job exited 75.

**Cause.** An agent gave every worker five seconds to exit.

**Fix.** After a stop, a worker that has the job's state gets one `--deadline`, and the launcher waits that much longer.
A worker that is killed for being late is named in the log.

**Test.** `test_a_stop_waits_for_a_long_finally`, in `tests/launcher/test_kept_files.py`.

**Cost.** A paused worker or agent holds up the exit for a deadline more. After a failure or a resize the limit is still
five seconds, and `job.unhurried()` does not lift either.
