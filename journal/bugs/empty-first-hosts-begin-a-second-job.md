# Empty first hosts began a second job beside the one whose seats had moved

**Found by** an independent test of replaced coordinators.

**How it showed.** Six hosts had three spares and no shared folder, and the seats had moved to hosts 4 to 6. New hosts 1 to 3 were launched first, and began at step 0. Hosts 4 to 6 then resumed the true job, and both wrote their outputs.

**Cause.** Hosts 1 to 3 see just what they would in a new job whose spares are late.

**Fix.** With empty ledgers and no shared folder, launchers start no agent while the missing hosts could have a majority of the seats. When those come, their coordinators call the first addresses, and the empty ones give way.

**Test.** `test_empty_first_hosts_wait_for_those_that_may_have_all_the_seats`, in `tests/faults/test_moved_seats.py`. It replaces an expected failure that required the empty hosts to commit steps by themselves, which no fix could allow.

**Cost.** The very first start of a job with two or more spares and no shared folder waits for all its hosts but one.
