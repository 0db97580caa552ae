# Growing `--hosts` kept one ledger of three, and not the best

**Found by** an independent test of the ledger and the disks.

**How it showed.** One host ran all three coordinators, and `coordinator-0` fell behind. Resumed on three
hosts, the job went on from that ledger, and 206 confirmed steps became 66.

**Cause.** `launch` chose a host's ledger by its folder's name.

**Fix.** A host that gives up ledgers keeps the one that an election among them would adopt. Two more
faults of this kind were found by reading, and mended:

- With two hosts, the first has two ledgers, so dropping it drops a majority. If a host has not seen
  the job end, has no shared folder, and finds most of the former ledgers' hosts gone, it exits 2.
- The ledgers that a host gave up kept their rollback guards. On a return to the old list, two stale
  ones could have elected without the current one. A change of the list now removes the guards.

The coordinators cannot refuse in the launcher's place: one ledger and two empty ones is also what a
crash during a first start leaves.

**Test.** `test_a_host_that_gives_up_ledgers_keeps_its_best` and
`test_the_host_with_most_ledgers_cannot_be_dropped_after_a_kill`, in `tests/launcher/test_histories.py`.

**Cost.** A host that died, and returns after both of its fellows have been replaced, is refused too,
although the others hold the job. The message says to give it an empty `--dir`.
