# A late spare resumed a stopped job

**Found by** the simulator, in `job` seed 17571359, and then shown on real processes by an independent test.

**How it showed.** A spare was paused before it was first heard. `stop` returned, the leader was killed, and the spare woke and ran the job to its end.

**Cause.** An agent resumes a job if it is younger than the halt, but only the leader that wrote the halt knew its age.

**A first fix, since removed.** Every coordinator notes when it learns of a halt, on a clock that cannot jump. That counts if it was there for the halted run, which it knows by having heard
one of that run's agents. A coordinator that was started by hand also writes the machine's boot id and uptime beside its ledger, so it knows the age after a restart. Any other can only compare dates. Agents that a launcher starts need neither:
see [50-finished-job-reads-interrupted](50-finished-job-reads-interrupted.md).

Dates alone would have been simpler. But a clock that is ahead would let the spare in, and one that is behind would refuse a real resume.

**What that left.** If an agent was started by hand, no leader ever heard it, and the leader has rebooted since the halt or was not there, the answer is as good as the two clocks.
And a coordinator learns of a halt a little after its leader. An agent that is started by hand in between, and is first heard once that coordinator leads, is sent away and must be
started again. The simulator's operator extends a job in the very instant of its halt, and with ages alone 37 of 1,500 `job` seeds met this.

**An attempt that failed.** A rule with no dates was built: a leader that does not know the halt's age sends away every such agent that is older than its own process.
The expected failure then passed. But a coordinator without its note, as after a reboot, that was started together with an agent refused that resume in three runs of three.
A late spare and an agent that is merely up first send the same heartbeat, and only dates tell them apart. So the rule was dropped.

**Fix.** No heartbeat opens [a run](../runs.md). An agent that calls while none is open is told how the last one ended, and to give `samestep resume`.

**Tests.** `test_a_spare_that_only_a_later_leader_hears_does_not_resume_a_stopped_job` on real processes, and
`test_a_spare_that_no_leader_had_heard_does_not_resume_a_stopped_job`, with clocks 1,000 s off either way.
`test_a_late_spare_does_not_resume_once_coordinators_restart_with_a_wrong_clock` restarts a real coordinator.
`tests/simulation/test_run_stories.py` has a rebooted leader with a wrong clock, and a heartbeat that is delayed past the stop.

**Cost.** One more command before agents that are started by hand.
