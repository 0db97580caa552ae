# In a new job, `join` waited for rank 0's loop

**Found by** an independent test of the Python interface.

**How it showed.** Ranks that waited for each other's files between `join` and the loop hung for good. With equal set-up times above the
deadline, rank 0 was blamed and restarted.

**Cause.** Rank 0 was admitted first and then asked for the initial state, but it read that request only when it next blocked in the library.

**Fix.** Rank 0 gives the initial state before `join` returns.

**Test.** `test_ranks_may_wait_for_each_other_between_join_and_the_loop`.

**Cost.** The checkpoint of step 0 now holds the state as it was passed to `join`. That differs only if the program then changes something that
no digest covers, such as `requires_grad`. An older run of such a program needs one of its checkpoints, since its initial state no longer matches.
