# Two sound ledgers of three elect nobody

**Found by** an independent test of the cluster. Version 0.5.0 has it too.

**How it shows.** Host c of a,b,c dies. Before its seat can move, a restarts with its disk, and both a and the new d get the list a,b,d. The job waits, and b logs "give them all the same list". Nothing is lost, and the job goes on if a restarts with a,b,c.

**Cause.** By the log, coordinators refuse a peer with another first list, and only a leader reconciles the lists.

**Open.** No fix was tried, for lack of time.

**It has no test.** One was written, but it gave no verdict under heavy load.
