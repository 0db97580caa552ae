# An inner `job.unhurried()` ended the outer one

**Found by** an independent test of the Python interface.

**How it showed.** Rank 0 called a helper with a block of its own, inside such a block, and worked on. It was killed for missing
the deadline, its export was never written, and the job exited 0.

**Cause.** The agent kept a flag, which the end of any block cleared.

**Fix.** The agent counts the blocks that are open, which also serves blocks on several threads. A count needs each message
exactly once, so the worker's outbox now has a lock: two threads that flushed together could repeat or drop one.

**Test.** `tests/interface/test_unhurried.py`.

**Cost.** None.
