# After a long `finally` block, exit handlers got no time

**Found by** an independent test of the fixes for exits and waits. No release had it.

**How it showed.** A program ended its `finally` block after 8 s, and was killed at once. Its `atexit` handler never ended, and an unclosed log lost every line.

**Cause.** The shorter limit for handlers and threads was counted from the order to exit.

**Fix.** The time starts anew at each stage (`agent/farewell.py`).

**Test.** `test_exit_handlers_get_their_own_time_after_a_long_finally`, in `tests/launcher/test_farewells.py`.

**Cost.** None.
