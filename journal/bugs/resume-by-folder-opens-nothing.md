# `resume --checkpoint-dir` exited 0 and opened nothing, if the pool's coordinators ran apart

**Found by** an independent test of the operator's tools.

**How it showed.** It printed "the pool may go on", and each machine then exited 75.

**Cause.** It leaves a mark that only a pool with its own coordinators reads.

**Fix.** It exits 2, with the right command, if other coordinators still hold the folder after `--timeout`.

**Test.** `test_a_resume_by_the_folder_is_refused_while_coordinators_hold_that`.

**Cost.** Just after a stop, it waits for the last coordinators to leave.
