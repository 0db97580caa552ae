# A returning host's ledger was spliced with the newer ones

**Found by** an independent test of the ledger and the disks.

**How it showed.** Hosts A, B and C were lost, D, E and F went on from the shared folder, and the job
was then resumed on A, E and F. All exited 0, with ledgers that held a step twice or not at all.

**Cause.** Both logs began with term 1, so one was taken for a prefix of the other, and only the rest
was copied.

**Fix.** Coordinators compare digests of their entries before they hear each other. If A went further
than the shared history had, nothing is changed, and every host exits 2 with "have diverged".
[Telling two histories apart](../one-history.md) has the design.

**Test.** `test_a_host_that_went_further_than_the_shared_history_is_refused` in
`tests/launcher/test_histories.py`, and the simulator's scenario `moves`.

**Cost.** A host that was lost with no stop usually has some steps that the shared history lacks. It
needs an empty `--dir` before it can be a coordinator again.
