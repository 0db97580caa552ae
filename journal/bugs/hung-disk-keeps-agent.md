# An agent did not exit while its disk hung

**Found by** reading the manual's limits against the promise that every wait has a deadline.

**How it showed.** The job finished, and an agent whose checkpoint write hung stayed, deaf to SIGINT too.

**Cause.** The agent joined its disk thread at exit, and Python joins a pool's threads in any case.

**Fix.** The disk has a daemon thread, which the agent awaits until it has moved no byte for two deadlines, or until SIGINT. A cut write leaves
only a draft, and a checkpoint that the ledger counts has been synced before.

**An attempt that failed.** Waiting for as long as the agent used CPU time or moved bytes never ended early, since the measuring is itself work.
A fixed limit cut a slow copy: see `slow-share-cut-at-exit.md`.

**Test.** `test_an_agent_exits_though_its_disk_hangs`, in `tests/faults/test_storage.py`.

**Cost.** None.
