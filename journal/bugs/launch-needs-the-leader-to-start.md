# Hosts that were launched behind a partial cut started no agent

**Found by** an independent test of the core under faults.

**How it showed.** Two hosts reached both followers, but not the leader. The job waited for machines for 100 s,
until the leader was killed. The same cut, made after their agents had started, was ridden out.

**Cause.** A launcher starts its agent only after a leader's status, and only an agent's heartbeats could move the
lead.

**Fix.** A launcher that has no agent, and that some coordinator does not answer, sends a `Knock` to the others. A
follower counts it as it counts a spare's heartbeat, so it takes the lead only if the leader lacks machines.

**Test.** `test_hosts_that_reach_only_the_followers_get_a_leader_that_they_reach` in
`tests/launcher/test_hosts_with_faults.py`, in network namespaces.

**Cost.** One small message to each coordinator every few seconds, while such a host waits.

**What failed.** Starting the agent without a status was weighed and not built: the agent must name the halt that
it resumes from, and must have the leader's shared folder.
