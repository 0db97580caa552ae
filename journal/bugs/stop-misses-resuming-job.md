# `stop` by address returned while the job resumed

**Found by** an independent test of the operator's tools.

**How it showed.** `stop --coordinators` was waiting for a leader when a stopped job was resumed. It printed the last run's `stopped` and exited 0, and the job ran on. So did `status --watch`.

**Cause.** A launcher starts its agents once a leader has answered. Until one of them was heard, that leader reported the old halt.

**Fix.** A coordinator that a launcher has started reports `waiting` for as long as the ledger's last halt is one that it did not see made.

Coordinators that are started by hand cannot know whether agents will follow, and report the halt until one does. So `stop` by address always sends its request,
and every coordinator of a halted job notes when it came. An agent that was started by hand before then is sent away with that halt. No dates are compared.

**What is left (open).** The note is in memory. It serves the seconds in which agents are starting, and is lost if the coordinators restart in them.
No fix was built. The expected failure is in `tests/faults/test_arrivals.py`.

**Tests.** `test_a_stop_that_meets_a_resume_stops_the_new_run`, and `test_a_stop_reaches_a_resume_whose_agent_has_yet_to_call`.

**Cost.** One more round trip for `stop`.
