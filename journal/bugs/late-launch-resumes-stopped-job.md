# A `launch` that first heard the leader after a stop undid the stop

**Found by** an independent test of the core under faults.

**How it showed.** A spare's host was cut off from the start. `stop` was confirmed at step 22, and the cut healed
while the coordinators were still up. The spare then trained alone to step 133.

**Cause.** A launcher took whatever halt its first status showed for an earlier run's, however long that status had
taken. The rule that compares an agent's age with the halt's did not reach launchers.

**Fix.** The leader's report carries the halt's age, if that coordinator saw the halt being made. A launcher that
is older ends with that halt, and starts no agent. No dates are compared.

**Test.** `test_a_launch_that_is_older_than_a_stop_does_not_resume_the_job` in
`tests/launcher/test_hosts_with_faults.py`.

**Cost.** A `launch` that is started while the run before it is still stopping leaves with that run.
