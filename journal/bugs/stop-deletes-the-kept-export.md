# A stop left first weights in an export, and deleted the kept file

**Found by** an independent test of [the putting back of files](hidden-skip-overwrites-export.md).

**How it showed.** SIGTERM or Ctrl-C came after a rerun's export, and before its skip showed.

**Cause.** Files were put back only after exit 1, 2 or 3.

**Fix.** They are put back at every end, unless the job has finished, has run a step, or may go on without this machine. After Ctrl-C, `run` does so for the agents that it has killed. `launch` does not.

**Test.** `test_so_does_a_rerun_that_is_stopped_before_its_skip_shows`, and the reproduction.

**Cost.** None.
