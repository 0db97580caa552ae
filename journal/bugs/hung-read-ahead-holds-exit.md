# A read that nobody needed held up the end of a job

**Found by** reading `Feed.close`, and then shown on a job whose reads hung after its last step's.

**How it showed.** The program never got past the job's `with`, so it exported nothing. After a stop that could last 30 deadlines, and after
the last step it had no limit.

**Cause.** The feed read ahead beyond the last step, and `close` waited for that read.

**Fix.** Nothing is read ahead beyond the last step, and `close` waits 5 s at most. That alone let the export run, but Python joins a
pool's thread at exit, so the job still did not end.

**Tests.** `test_nothing_is_read_beyond_the_last_step` and `test_the_end_of_a_job_does_not_wait_for_a_hung_read_ahead`, in
`tests/data/test_feed.py`.

**Cost.** A hung read's files stay open until the exit.

## After a `break`, or under `balance`

There a read that is not needed may be under way. If it hung, the program ran to its end, and its process then waited for the disk.

**Fix.** The thread is a daemon, in `data/read_thread.py`. The earlier worry was that such a thread can abort the process if it returns
from pyarrow while Python shuts down. So the 5 s wait is now also an exit handler, which covers a program that has no `with`.
What is left of that risk is a read that hangs for over 5 s and then returns within the shutdown. That is a crash after the loop, which costs time.

Ending the worker with `os._exit` after its exit handlers would close that window too. It was not built, since it would lose what the
program has written to a file that it never closed. The test has such a file.

**Test.** `test_a_job_ends_though_a_read_that_it_does_not_need_hangs`, in `tests/interface/test_reading.py`. Both of its cases timed out before the fix.
Its first form hung in a function of the script, whose frame then kept the script's variables and its open file alive. The hang is now in a module of its own.

**Not covered.** An object store's requests run on a pool that Python joins, and end by their own time-outs. A thread that the kernel
will not kill, as on some hard mounts, was not tried.
