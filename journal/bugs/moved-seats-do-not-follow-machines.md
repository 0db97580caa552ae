# Moved seats did not follow their machines to other addresses

**Found by** an independent test of moved seats.

**How it showed.** The seats had moved to a, d and e. The machines came back with each other's addresses, so that the ledgers were on a, b and c. Every host exited 2.

**Cause.** Hosts kept the noted set whenever all its addresses were listed. A first fix let b and c see their new names and begin the next epoch. But they heard a's coordinator refuse the old set, took that for their own refusal, and left.

**Fix.** A launcher heeds no refusal from a coordinator that is in an earlier epoch. That one's host looks around before it gives up, and finds the new set.

**Test.** `test_ledgers_follow_their_machines_to_the_first_addresses`, in `tests/faults/test_moved_seats.py`. It fails on 0.5.0.

**Cost.** If the hosts at the old addresses are launched well before the others, they still exit 2. The same command, given to all together, then resumes.
