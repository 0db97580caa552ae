# A new host never found moved seats

**Found by** an independent test of moved seats.

**How it showed.** A resume without the dead host and with a new one waited for ever.

**Cause.** The new host found the leader, and passed it over since its set did not come of the host's own list.

**Fix.** A host follows the set of the ledger that has come furthest, if all its hosts are listed.

**Test.** `test_a_new_host_finds_the_seats`, in `tests/faults/test_moved_seats.py`. It fails on 0.5.0.
