# A host with a seat that had just missed a stop waited ten minutes

**Found by** the work on [`slow-host-misses-a-stop`](slow-host-misses-a-stop.md).

**How it showed.** The other two had resumed and stopped the job. The third waited for a next launch, though the shared folder had the stop.

**Cause.** It looked there only while no coordinator answered, and its own always did.

**Fix.** Only other hosts' coordinators count. The halt must be of a run that this host's ledger lacks, so one that is early for the next run still waits.

**What is left.** With no shared folder, nothing tells a late host from an early one, so it exits 69 after ten minutes, as the manual says. So does a host with a seat and an empty disk, which may be the first of a requeue.

**Test.** `test_a_host_with_a_seat_that_has_just_missed_a_stop_exits_with_its_code`.

**Cost.** A host that sat the last run out, and is launched within three time-outs of its stop, exits 75 if no other comes within six.
