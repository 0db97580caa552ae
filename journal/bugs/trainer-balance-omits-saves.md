# With `balance`, a Trainer's saves were left out while rank 0 restarted

**Found by** reading the fix for a kill during a save.

**How it showed.** After one kill of rank 0, the folders of steps 8 to 14 were missing, and the job exited 0.

**Cause.** Only rank 0 writes, and the job went on without it.

**Fix.** Under `balance` each save ends in [a barrier](barriers-do-not-wait-in-the-loop.md). If rank 0 is missing, the job replays to that step, and the new rank 0 keeps the folder of the replay's last pass.

**An attempt that failed.** A named checkpoint at each save left the same folders out on one machine. It waits for passes that are owed, but not for a worker that has no state.

**Test.** `test_with_balance_no_save_is_left_out_while_rank_0_restarts`, on one machine and on three. Both failed before.

**Cost.** The other ranks wait for each save. A restart of rank 0 or of a machine's first worker that spans a save costs a replay.
