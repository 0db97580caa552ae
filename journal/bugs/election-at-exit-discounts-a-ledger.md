# An election at `run`'s exit made a sound ledger count as left out

**Found by** CI, where `test_a_launch_after_run_takes_the_best_of_that_runs_ledgers` failed now and then.

**How it showed.** A launch was refused for having a minority of the ledgers. Two had the same 32 entries, in terms 4 and 5.

**Cause.** The coordinators get SIGTERM together, and two may elect once more before they exit. Any unmarked ledger of an earlier term counted as given up.

**Fix.** It must also lack more than the halt, as one that has missed a run does.

**Test.** `test_a_ledger_that_missed_only_an_election_at_the_exit_counts`.

**Cost.** None.
