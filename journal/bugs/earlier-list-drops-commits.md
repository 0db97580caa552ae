# A launch on an earlier list of hosts can drop commits after one emptied disk (open)

**Found by** [the model of epochs](../epochs-of-seats.md). It was not run on real processes.

**How it shows.** A job with no shared folder moves to a new list and commits on two of its three ledgers. One of those disks is emptied. A launch on the earlier list leaves the other out, and goes on without those commits.

**Cause.** No host of that launch has a sign of them.

**Why it is open.** Of four such histories, one is now refused. In two, the disks are those of a failed election in the earlier list, which must resume. In the last, they are like those of 0.3.0, which must open.

**Test.** `test_one_emptied_disk_loses_no_commit_while_another_ledger_lags`, in `tests/simulation/test_epoch_model.py`.
