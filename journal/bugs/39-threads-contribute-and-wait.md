# Threads that contributed and waited stopped a correct job

**Found by** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** Two threads each contributed a key and waited for it, and another thread came first on each rank. The job exited 3 with
"every rank waits, and none can go on".

**Cause.** A thread held the run's lock while it waited, so the other could not contribute.

**Fix.** In a process with other threads, one that waits gives the lock up. One waiter watches the link for all, and every 10 ms sends what the
others have left in packs. The agent gives such a worker each result as it comes. While another thread may be at work, the leader does not call
the wait a mistake until three deadlines have passed with no call. A daemon thread that is older than the step and has never contributed, such as a
progress bar's, does not count.

**Option that lost.** Counting such a rank as busy would blame it for waiting, whenever it has an idle pool and another rank is late.

**Test.** `test_threads_contribute_while_another_waits`.

**Cost.** A program with other threads does not poll for its results after short steps. If they count, a key that is really missing is named
after three deadlines, not half a second. A thread that is silent for longer while all ranks wait still stops the job.
What is sent early depends on timing, so a restored worker of such a program may not match its witness, and is then checked by a replay.
