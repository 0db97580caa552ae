# `prepare=` hangs on an asyncio loop that the program made (open)

**Found by** an independent test of ordinary programs.

**How it shows.** `prepare` calls `run_until_complete` on a loop that was made before the job's loop began. The job stays at step 0.
It finishes with `preparers=1`, or if `prepare` uses `asyncio.run`.

**Cause.** Not traced. The preparers are forked, so they inherit one selector and one pair of sockets that wakes it.

**Not fixed.** No fix has been tried.

**Test.** An expected failure in `tests/open/test_stalls.py`.
