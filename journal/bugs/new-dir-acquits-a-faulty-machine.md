# With a new `--dir`, a faulty machine's second finding was blamed on the program

**Found by** an independent test of the audits. 0.5.0 has it too.

**How it showed.** A machine was outvoted once, and its review passed. After a resume with a new `--dir` it spoilt an unaudited step, and was outvoted again.
The job blamed the program and ran no review, so `verify` exited 0. A long job then resumed, and ended with a wrong model.

**Cause.** Suspects are known by their homes. The machine got its old rank back, and its old finding was taken for another machine's under that rank.

**Fix.** A finding that has had its review points to the program only if its machine has been in one view with the one that now differs. Otherwise the new finding gets a review of its own.

**Test.** `test_a_suspect_that_returns_in_another_folder_is_not_taken_for_the_program`, on real processes.

**Cost.** One more review before a program is blamed, if the job has other machines by then. A machine with a new home is kept out only at its second finding under that home.
