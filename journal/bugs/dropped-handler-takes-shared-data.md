# A handler that began afresh took the program's list with it

**Found by** an independent test of [an attempt at a false stop](own-log-handler-refuses-resume.md), which caused it. No release has it.

**How it showed.** The program's handler kept a traceback, and referred to `run.losses`. A fork exited 0 with 187.5 for 156.

**Cause.** All that was first reached through the handler was left out of the checkpoint.

**Fix.** That attempt was taken back.

**Cost.** Such a fork is refused by name.

**Test.** `test_a_fork_never_lacks_the_data_that_such_a_handler_refers_to`.
