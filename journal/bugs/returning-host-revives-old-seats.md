# A returning host revived its old set of coordinators

**Found by** an independent test of moved seats.

**How it showed.** A host sat one start out and came back. A second leader was elected, and 519 committed steps fell to 263.

**Cause.** A start on other hosts made the ledgers forget their set, so the old set 1 passed for a later one.

**Fix.** Such a start begins the next epoch, and a launch chooses its seats from the ledgers. See [the design](../epochs-of-seats.md).

**Test.** `test_a_host_that_sat_a_start_out_revives_no_set`, in the simulator.
