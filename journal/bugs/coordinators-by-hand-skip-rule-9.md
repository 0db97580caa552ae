# Coordinators that were started by hand went on from a minority of the ledgers

**Found by** a reading of the journal's open ends.

**How it showed.** One of a job's three coordinators was started with two new ones. They elected, though its ledger might have lacked commits, and the two that were left out were still a majority of the old list.

**Cause.** Only a launcher marked the ledgers and told their coordinators what it had found.

**Fix.** A coordinator with no launcher does both itself, in `coordinator/by_hand.py`. It waits and says why, unless the ledger was adopted or its `--checkpoint-dir` has the history.

**Test.** `test_coordinators_that_are_started_by_hand_need_most_of_the_last_ledgers`, in `tests/faults/test_moved_seats.py`. It fails on 0.5.0.

**Cost.** Such a start needs `samestep adopt`. The launcher's early look for a bare mount point is not made by hand, where the leader's checks and the run's token remain.
