# A `launch` that was still starting died of SIGTERM

**Found by** an independent test of stops, as a lead.

**How it showed.** It died of the signal, and did not exit 75.

**Cause.** The handler came only with the event loop, after the imports and every look at the folders.

**Fix.** `run` and `launch` set one before they load their own modules.

**What is left.** Python's own start and the imports of the command's entry point still come before it.

**Test.** `test_sigterm_to_a_launch_that_is_still_starting_is_a_stop`.

**Cost.** None.
