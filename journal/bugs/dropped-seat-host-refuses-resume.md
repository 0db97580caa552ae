# A resume without one of the hosts that seats had moved to was refused

**Found by** a lead in the round's journal, and then by reading the choice of seats.

**How it showed.** With seats on hosts 1, 4 and 5, a resume on hosts 1 to 4 gave the seats to the first three, which have one of the last ledgers.

**Cause.** If the last set could not be seated whole, the first hosts always took over.

**Fix.** If only later hosts complete a majority, those that are left keep their seats, and the first hosts get the others. Later launches keep that set while they have its hosts. Rules 9 and 12 apply as to any new list.

**A failed attempt.** At first that set was not kept, so a host that was launched again chose another. The simulator showed it.

**Tests.** `test_a_resume_may_drop_one_host_that_a_seat_has_moved_to`. The simulator's `launches` now requires progress in that case.

**Cost.** Such a start waits for those later hosts, even if a shared folder would let the first ones go on.
