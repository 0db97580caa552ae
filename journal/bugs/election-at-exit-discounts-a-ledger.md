# An election at `run`'s exit made a sound ledger count as left out

**Found by** CI, where `test_a_launch_after_run_takes_the_best_of_that_runs_ledgers` failed now and then.

**How it showed.** A launch was refused for having a minority of the ledgers. Two had the same 32 entries, in terms 4 and 5.

**Cause.** The coordinators get SIGTERM together, and two may elect once more before they exit. Any unmarked ledger of an earlier term counted as given up.

**Fix.** A launcher that has all the coordinators ends followers first, until a bare majority is left. That cannot elect once its leader has gone.

**A failed attempt.** I first let a ledger of an earlier term count if it was as long as the newest. An independent test lost 25 commits through that: a host that is killed just after a launch's election has the same positions.

**Test.** `test_no_election_is_held_while_the_coordinators_exit` runs the real `wind_down` on simulated nodes whose followers are slow to exit. With SIGTERM to all at once, they elect every time.

**Cost.** The exit takes one coordinator's exit longer.
