# A stop with a paused agent took a deadline longer

**Found by** rerunning the case of `stop-while-waiting-saves-nothing`. The fix of `stop-cuts-finally-at-5s` caused it, and no release had it.

**How it showed.** `samestep stop` took 97 s with one agent under SIGSTOP.

**Cause.** After a stop, the launcher gave every agent a deadline more for its programs' `finally` blocks, even one that had not heard of the stop.

**Fix.** Only an agent that keeps giving notice gets more than 35 s. See `slow-export-is-cut.md`.

**Test.** `test_a_paused_agent_gets_no_deadline_at_a_stop`, in `tests/launcher/test_farewells.py`.

**Cost.** None.
