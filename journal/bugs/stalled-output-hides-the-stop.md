# With its output on a full pipe, a job that had stopped seemed to have no leader

**Found by** an independent test of the fix for `stalled-output-freezes-job`.

**How it showed.** `stop` and `status` exited 69 after the halt, until the pipe was read.

**Cause.** The launcher blocked in its last line while it still held the folder's lock, so clients took the run for
live.

**Fix.** The lock is given up once the job's processes are gone, before that line.

**Test.** `test_a_report_that_nobody_reads_does_not_hide_the_jobs_end`, in `tests/launcher/test_output.py`.

**Cost.** None.
