# `main_process_first` held no rank back

**Found by** an independent test of the Trainer.

**How it showed.** Rank 1 read a stale file that rank 0 was about to rebuild, and the job exited 0 with other weights.

**Cause.** Accelerate takes each worker for a lone process, so its barriers were empty.

**Fix.** A worker tells its agent how many barriers it has reached, and goes on once rank 0 and its machine's first worker have reached as many. The leader passes on how far rank 0 has come. [A later fix](barriers-do-not-wait-in-the-loop.md) covers callbacks and bare Accelerate.

**Test.** `test_ranks_on_any_machine_wait_before_and_after_training_through_kills` in tests/trainer.

**Cost.** A new message from the worker, and a field in heartbeats and their replies. The other ranks prepare their data after rank 0, as under DDP.
