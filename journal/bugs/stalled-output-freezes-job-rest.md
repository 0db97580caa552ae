# Output that nobody read failed a job, and its stop

**Found by** an independent test of the known limits. It is what [an earlier fix](stalled-output-freezes-job.md) left.

**How it showed.** Rank 0 blocked in `print`. `stop` waited about 60 deadlines, and the job then failed with "did not end the pass of step 5 in 3 tries".

**Cause.** The agent waited without limit for its stream's reader, so the rank looked hung.

**Fix.** `agent/outlet.py` waits one deadline for a reader that takes nothing. It then keeps the text in memory, and writes it in order when the reader is back.

**Test.** `test_output_that_nobody_reads_is_kept_for_its_reader_while_the_job_goes_on`.

**Cost.** Text beyond 32 MiB is only in `RUN/logs`. Output passes through one more thread.
