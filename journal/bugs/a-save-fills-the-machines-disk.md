# A sharded save filled the machine's own disk

**Found by** an independent test, before any release had it.

**How it showed.** On a disk of 200 MB, a thread that appended to a log every 5 ms got `No space left on device` in ten of ten tries to set 256 MiB aside.
That disk also holds a coordinator's ledger, and often the program's own files. All machines save at once, so all would meet it together.

**Cause.** A batch was written until the disk refused, and only then given up. Batches that did fit could leave next to nothing free until the store had taken them.

**Fix.** A batch stays in memory unless the disk would still have 1 GiB free, and the step then waits as it does with no disk. The same test had no failed write in ten tries.
A tenth of the disk, at which Kubernetes evicts, was not chosen: on a large disk it would refuse with 100 GB to spare.

**Test.** `test_it_leaves_room_for_the_ledger_and_the_programs_files`.
