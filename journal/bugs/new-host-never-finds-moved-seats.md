# A new host never found moved seats

**Found by** an independent test of moved seats.

**How it showed.** A resume without the dead host and with a new one waited for ever.

**Cause.** The new host found the leader, and passed it over since its set did not come of the host's own list.

**Fix.** A host follows the set of the ledger that has come furthest, if all its hosts are listed.

**Test.** The case that showed it holds. The project has no test of it on real processes yet.
