# `stop` by address returned while the job resumed

**Found by** an independent test of the operator's tools.

**How it showed.** `stop --coordinators` was waiting for a leader when a stopped job was resumed. It printed the last run's `stopped` and exited 0, and the job ran on. So did `status --watch`.

**Cause.** A launcher starts its agents once a leader has answered. Until one of them was heard, that leader reported the old halt.

**A first fix, which fell short.** Each coordinator of a halted job noted when a stop came, and sent older agents away. The note was in memory, and a restart lost it.

**Fix.** [A run](../runs.md) is opened before its agents start, so a stop has something to end. The stop is an entry with that run's number.
A coordinator that a launcher has started reports `waiting` until that launcher's run is open.

**Tests.** `test_a_stop_that_meets_a_resume_stops_the_new_run`, `test_a_stop_reaches_a_resume_whose_agent_has_yet_to_call` and
`test_such_a_stop_outlives_a_restart_of_the_coordinators`.

**Cost.** One more entry for each `stop`.
