# A dead leader's last entry kept its host from a later move

**Found by** an independent test of the ledger and the hosts.

**How it showed.** The leader's host lost power with one entry that no other had. The others went on and stopped. A
launch of that host with two new ones exited 2 with "have diverged", every time.

**Cause.** Such a ledger was left for an election to mend. Among new coordinators it is the only one, so the
election adopted the entry.

**Fix.** If the coordinators are not those of the last run, the ledger is kept aside, and the history comes from
the shared folder, which has all its settled entries.

**Test.** `test_a_lost_leaders_last_entry_does_not_keep_it_from_other_coordinators`, in
`tests/launcher/test_histories.py`.

**Cost.** None.
