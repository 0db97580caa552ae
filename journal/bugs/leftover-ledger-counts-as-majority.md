# A ledger that a host had given up counted towards a majority

**Found by** an independent test of the fix of `unlisted-ledgers-are-forgotten`, which had caused it.

**How it showed.** Two hosts swapped addresses under one `--hosts`, or a job of 0.3.0 grew, so a host kept a ledger
that it no longer ran. That host later fell 70 steps behind, and was launched without the others. It resumed with
no refusal.

**Cause.** A ledger counted as one of the job's last if it had the best one's mark. The mark is the list of
addresses, which had not changed, and ledgers of 0.3.0 have none.

**Fix.** When a host meets a leader, it also marks its other ledgers as left out. Among a host's unmarked ledgers,
those of an earlier term count as left out.

**Test.** `test_ledgers_that_a_host_gave_up_earlier_make_no_majority` in `tests/launcher/test_former_hosts.py`.

**Cost.** At the first start after 0.3.0, a ledger that merely lagged by a term beside another on its host does not
count either.
