# A coordinator's host that misses the job's end waits with no limit (partly open)

**Found by** an independent check under faults. It is the cost of the fix of `leaderless-host-gives-up.md`.

**How it shows.** The link from the leader's host to one other was cut just before SIGTERM. In four runs of six, that host's `launch` stayed after the others
had exited 75, and after the link had healed. Nothing is lost.

**Cause.** Only a leader told anyone of the halt. If the other coordinators left before this host had heard one, it could not tell an ended job from a lost majority.

**Fix.** A coordinator that leaves gives the agents that still call it their exit orders. Those are committed, and name their agents, so they are never stale.
It does so only once a member has left, since until then the leader may be saving the halt to the shared folder.
A launcher that hears no leader also looks at the shared history's last entry, every five seconds or more. It leaves with a halt that is later than the ledger
that it first met. A host that ends in either way marks its ledger as behind, or `load_state` there would give an older state after exit 0.

A follower's status for launchers was reasoned about and not built: a follower that has been cut off for a whole run would report the wrong halt.

**What is left.** With no shared folder, a host that was cut from all others until they had left sees just what it would see had they crashed, and for that
it must wait. No fix is possible but to keep the others up without limit. A host whose agent the halt does not name, since a resize dismissed it or no leader heard it,
gets no exit order, and stays too.

**Tests.** `test_a_host_that_is_cut_from_the_leader_hears_of_the_stop_from_a_follower` and `test_a_host_that_is_cut_off_reads_the_end_in_the_shared_folder`, in
`tests/launcher/test_hosts_with_faults.py`, beside the expected failure for what is left.

**Cost.** While there is no leader, the hosts list the shared history, two a second at most in all. Such a host exits some seconds after the others, and
its ledger counts as behind even if it lacks only the halt.
