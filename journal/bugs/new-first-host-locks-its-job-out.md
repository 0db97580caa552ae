# A new first host locked its job out

**Found by** an independent test of moved seats.

**How it showed.** A resume with a new host in a dead one's place exited 2 everywhere.

**Cause.** That host's coordinator locked the shared folder at its start, in the name of a list that was nobody's.

**Fix.** A coordinator takes the lock only when it leads, or has learned an entry.

**Test.** `test_a_new_first_host_that_comes_early_does_not_lock_the_job_out`, in `tests/faults/test_moved_seats.py`. It fails on 0.5.0.
