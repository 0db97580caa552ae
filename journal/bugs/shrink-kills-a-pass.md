# A shrink killed the leaving ranks in the middle of a pass

**Found by** an independent test of the cluster under load and faults.

**How it showed.** With no fault, rank 1 was killed 5 s into a pass, inside `job.unhurried()`. Nothing was logged, and the job exited 0.

**Cause.** Machines were dismissed as soon as they had answered the roll call. Only a swap waited for passes.

**Fix.** Heartbeats list the ranks that are in a pass. A view that goes on from live workers and leaves out a member that
answers waits for those ranks, whatever the reason: a resize, a swap or bad links. A pass that keeps another machine waiting for
three deadlines, outside `job.unhurried()`, is given up and logged. Putting the resize off, as a swap is, would never shrink a
job whose passes are all long.

**The same mistake elsewhere.** The simulator's referee now keeps an account of every pass (`tests/simulation/passes.py`). Three more
ways to lose one in silence were found by reading, and are mended:

- A worker died after its vote and before the commit. Its successor began at the next step, and nothing was logged. It is now.
- A job of one machine grew while a new worker followed alone, which replaced that worker with the passes that it owed. The resize now waits.
- A worker was killed in a pass after its machine had answered the roll call, or was replaced on entering a view because it was behind.
  The agent cleared its list of lost passes at that point. It now keeps each rank until a view has recorded it.

**Tests.** `test_a_shrink_lets_the_last_pass_of_a_leaving_rank_end` on real processes, and `tests/simulation/test_pass_stories.py`.

**Cost.** A shrink holds the job until the leavers' passes have ended. The third case takes one more view.
