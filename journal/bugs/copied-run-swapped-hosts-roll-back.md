# Hosts that had begun with a copy of a run rolled back when their addresses were swapped

**Found by** an independent test of the fix of `swapped-disks-restart-job`.

**How it showed.** A run of 100 steps was copied to three hosts and launched to step 400. With the addresses
swapped, the job went on from step 100.

**Cause.** Each host also had the copy's two other ledgers, which bore no name. So its folder did not pass for one
machine's, and the stale ledger already had the wanted number.

**Fix.** Once several hosts have held an election, folders without a name are left out of that rule: in a shared
`--dir`, each of those hosts would have marked one. The host then keeps its most advanced ledger, as it always
does.

**Test.** `test_hosts_that_began_with_a_copy_of_a_run_may_swap_their_addresses`, in
`tests/launcher/test_histories.py`.

**Cost.** None.

**What failed.** Always leaving them out was rejected without a trial. When a run's own folder is first launched as
a shared `--dir`, the second host would have taken the first one's folders.
