# `resume` said that a stopped pool's folder held no job

**Found** among the known issues, as what was left of [a stop on a machine with no seat](seatless-machine-cannot-stop-new-pool.md).

**How it showed.** It exited 2 just after such a stop, if the pool had not begun.

**Cause.** That `stop` hears the halt from the leader. With no history, the folder gets it only as a machine with a seat leaves.

**Fix.** While the folder has no history and an open set of coordinators, `resume` waits for up to its `--timeout`.

**Test.** `test_a_resume_waits_until_the_folder_has_the_stop_of_such_a_pool`.

**Cost.** For a pool that has neither begun nor been stopped, the error comes 10 s later.
