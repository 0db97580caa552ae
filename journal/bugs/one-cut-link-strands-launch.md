# A coordinator's host that missed the job's end waited with no limit

**Found by** an independent check under faults. It is the cost of the fix of `leaderless-host-gives-up.md`.

**How it shows.** The link from the leader's host to one other was cut just before SIGTERM. In four runs of six, that host's `launch` stayed after the others
had exited 75, and after the link had healed. Nothing is lost.

**Cause.** Only a leader told anyone of the halt. If the other coordinators left before this host had heard one, it could not tell an ended job from a lost majority.

**Fix.** A coordinator that leaves gives the agents that still call it their exit orders. Those are committed, and name their agents, so they are never stale.
It does so only once a member has left, since until then the leader may be saving the halt to the shared folder.
A launcher that hears no leader also looks at the shared history's last entry, every five seconds or more. It leaves with a halt that is later than the ledger
that it first met. A host that ends in either way marks its ledger as behind, or `load_state` there would give an older state after exit 0.

A follower's status for launchers was reasoned about and not built: a follower that has been cut off for a whole run would report the wrong halt.

**The limit.** With no shared folder, a host that was cut from all others until they had left sees just what it would see had they crashed. It cannot learn the job's code.
So any host that hears no leader for ten minutes exits 69, whatever its sockets say. A leader that is busy with the shared folder still answers that it leads.

**Tests.** `test_a_host_that_is_cut_from_the_leader_hears_of_the_stop_from_a_follower` and `test_a_host_that_is_cut_off_reads_the_end_in_the_shared_folder`, in
`tests/launcher/test_hosts_with_faults.py`. `test_a_coordinators_host_that_was_cut_off_at_a_stop_exits_with_no_shared_folder` has the limit, shortened to 15 s.
As an expected failure it asked for exit 75, which that host cannot know. It now asks for 69, and that `load_state` there is refused.

**Cost.** While there is no leader, the hosts list the shared history, two a second at most in all. Such a host exits some seconds after the others, and
its ledger counts as behind even if it lacks only the halt.
