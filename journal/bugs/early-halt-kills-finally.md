# A job that failed in its first moments lost its `finally` blocks

**Found by** a fault test, which failed once on a loaded machine.

**How it showed.** A rank failed in step 0. A tenth of a second later the launcher had exited, and another rank's
export, which had begun, was never written.

**Cause.** The launcher learned an agent's id from a status, and a halt drops the agents from it. If no status had
come between the first heartbeat and the halt, the agent passed for one with no work, and was killed unless its
notice came first.

**Fix.** An agent tells its launcher its id as it starts, on the pipe for notices.

**Test.** `test_a_launcher_waits_for_an_agent_that_no_status_had_shown`, in `tests/launcher/test_farewells.py`. The
test that failed, `test_a_failure_waits_for_a_finally_that_began_before_it`, is unchanged.

**Cost.** None.

**What failed.** A test that only made the launcher ask seldom passed without the fix, since the agent's notice
came in time.
