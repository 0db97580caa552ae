# A coordinator's host that was resized away and briefly cut off left the job

**Found by** an independent test of the core under faults.

**How it showed.** It exited 0 with `agent-2 has ended, and so has the job`, and took its coordinator along while
the job ran on.

**Cause.** An agent exited 0 both at the job's end and when a resize dismissed it. With no leader to ask, its
launcher assumed the first.

**Fix.** A launcher's agent exits 80 when it is dismissed. A host with a coordinator then stays.

**Test.** `test_a_coordinators_host_that_is_resized_away_and_cut_off_stays` in
`tests/launcher/test_hosts_with_faults.py`.

**Cost.** None. An agent that was started by hand still exits 0.
