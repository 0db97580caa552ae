# Threads that came and went turned every deadline off

**Found by** an independent test of the fix for [threads that contribute and wait](39-threads-contribute-and-wait.md), which caused it.

**How it showed.** Rank 0 served metrics with a thread for each request, and rank 1 hung. No deadline was ever missed, and the job stood for good.

**Cause.** A waiting worker told its agent each time that the answer to "may another thread contribute?" changed, which was twice for each request.
The agent takes every message for progress.

**Fix.** A worker says so once in a wait at most. The agent had made no use of the change back.

**Test.** `test_threads_that_come_and_go_on_a_waiting_rank_do_not_hide_a_hung_one`.

**Cost.** The first such thread in a wait still starts the clock again, so a late rank may get one deadline more. Later threads do not extend the three
deadlines after which a missing key is named.
