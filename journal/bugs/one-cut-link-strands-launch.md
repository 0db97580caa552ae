# A coordinator's host that misses the job's end waits with no limit (open)

**Found by** an independent check under faults. It is the cost of the fix of `leaderless-host-gives-up.md`.

**How it shows.** The link from the leader's host to one other was cut just before SIGTERM. In four runs of six, that host's `launch` stayed after the others
had exited 75, and after the link had healed. Nothing is lost.

**Cause.** By the logs and by reading, the other coordinators leave before it has heard of the halt. It then cannot tell an ended job from a lost majority.

**Not fixed.** No fix has been tried. A follower that knows of the halt could tell it, if one is in reach.

**Test.** An expected failure in `tests/launcher/test_hosts_with_faults.py`, which cuts both of that host's links.
