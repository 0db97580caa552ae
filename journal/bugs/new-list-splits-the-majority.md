# Two sound ledgers of three elect nobody

**Found by** an independent test of the cluster. Version 0.5.0 has it too.

**How it shows.** Host c of a,b,c dies. Before its seat can move, a restarts with its disk, and both a and the new d get the list a,b,d. The job waits, and b logs "give them all the same list". Nothing is lost, and the job goes on if a restarts with a,b,c.

**Cause.** While no seat has ever moved, `Outset.choose` takes the host's own list, whatever the others serve. Coordinators with unrelated lists do not hear each other, and only a leader tells a host that it stands in for a dead one.

**Open.** No fix was built. Host a would have to ask the others before `leave_former_coordinators` gives up its vote in the old set, and take that set if b still serves it. By reading, that trades one hang for another: if b is about to be launched again with the new list and an empty disk, a is left alone with the old. It also changes how every launch with a new list begins, which is too much just before a release.

**Test.** `tests/open/test_split_lists.py` has a strict expected failure in the simulator, and the control with the old list. An earlier test on real processes gave no verdict under heavy load.
