# A notice or a shrink cost a replay, if the worker that became rank 0 was one of the last two with a state

**How it showed.** Two fault tests failed once [every new rank 0 started again](../assuming-a-read.md). In one, a pool of four lost rank 0's machine, and the next rank 0 had notice while it was still starting.
In the other, a shrink to two left out a rank 0 that had just been replaced. The bits were right, but both replayed from a checkpoint.

**Cause.** The ranks compare their states before a planned change that may leave one survivor. The leader did not see that a shrink can move rank 0, counted followers among the survivors, and made no comparison at a notice while anyone followed.

**Fix.** It counts the workers that vote and stay, less the one that restarts. The contributors can compare without the followers.

That mended only the first test, and we had not run the second. A sharded job also took the machine that was to restart for one that needs nothing, and then went on from the other alone. It now waits for that worker if only one other has a state, and otherwise goes on without it.

**What is left.** An unwarned loss of rank 0 still costs two workers' states. To give that rank to a worker that has no state yet would spare one, and belongs with the machines' roles.

**Tests.** The three stories of `tests/simulation/test_first_rank_stories.py` failed before the fix. The two fault tests are unchanged.
