# Accelerate's barriers held nobody in a callback, or without the Trainer

**Found by** reading the fix of `main-process-first-does-not-wait`.

**How it showed.** Ranks 1 to 3 opened a file that rank 0 had yet to write, and the job exited 1.

**Cause.** Only the mixin installed the barriers, and it turned them off for the loop.

**Fix.** Every worker installs them when Accelerate is imported. The agent numbers them by the worker's stage and step, so they also wait in a pass.
If the awaited rank now has a process that will never run that pass, the job goes back to a checkpoint.
A first version hung under `balance` when rank 0's agent was killed, since a lost follower was only replaced between steps. That now also happens while a rank is unhurried.

**Test.** `tests/trainer/test_trainer_barriers.py`. Its test of bare Accelerate failed before.

**Cost.** A barrier takes a round trip to the leader, and a waiting worker asks up to eight more times. The loss of an awaited worker costs a replay.
