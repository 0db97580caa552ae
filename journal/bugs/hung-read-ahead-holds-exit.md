# A read that nobody needed held up the end of a job (open after a `break`)

**Found by** reading `Feed.close`, and then shown on a job whose reads hung after its last step's.

**How it showed.** The program never got past the job's `with`, so it exported nothing. After a stop that could last 30 deadlines, and after
the last step it had no limit.

**Cause.** The feed read ahead beyond the last step, and `close` waited for that read.

**Fix.** Nothing is read ahead beyond the last step, and `close` waits 5 s at most. That alone let the export run, but Python joins a
pool's thread at exit, so the job still did not end.

**Tests.** `test_nothing_is_read_beyond_the_last_step` and `test_the_end_of_a_job_does_not_wait_for_a_hung_read_ahead`, in
`tests/data/test_feed.py`.

**Cost.** A hung read's files stay open until the exit.

**Still open.** After a `break`, or under `balance`, a read that is not needed may be under way. If it hangs, the program runs to its end,
and its process then waits for the disk. A daemon thread would not be joined, but one that returns from pyarrow while Python shuts down can
abort the process, so that was not built. The expected failure is in `tests/open/test_stalls.py`.
