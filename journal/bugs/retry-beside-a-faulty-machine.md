# A retry beside a faulty machine exited 4

**Found by** a review of the known limits.

**How it showed.** A worker put a wrong number into a sum once, and died before the commit. The retry had the right sum, and the job exited 4 with "a retry gave other bits". The wrong sum was not committed.

**Cause.** An agent keeps only the checksum of each earlier result, and halted the job at a difference.

**Fix.** The leader appends a doubt, every worker computes the step again, and the results go on trial. New workers replay from a checkpoint, which also rebuilds what a lost worker had outside `state`. A second difference halts, and the message has both. In a step that is already committed, the ledger is the reference, so the step is only computed again.

To put the retry itself on trial was not built. Survivors have passed the first try's results on, as `backward` does with the loss, so no replay would match it.

**What failed.** The simulator found two faults in my first version. It still halted in a replayed step, in 3 seeds of 300. And under `balance` it turned newcomers away for ever in place of the trial, where the program had hidden data.

**Cost.** One replay. A program that is not deterministic halts that much later.

**Left.** The job still halts if only one worker survives, since the retry then comes from a replay already. No machine is named, as the first try has no digest for each slot. Hidden data that first matters in that very step, and that no replay rebuilds, now passes, as it would have if the worker had died a moment sooner.

**Tests.** `tests/faults/test_differing_retries.py`, and the simulator's scenario `slips`.
