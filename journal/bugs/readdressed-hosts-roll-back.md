# The same machines, with new addresses in another order, resumed from the stalest ledger

**Found by** an independent test of the operator's tools.

**How it showed.** Three machines came back with their disks under new names, two of them in each other's places. A
job that had stopped at step 400 went on from about step 30, where the third had died.

**Cause.** A folder was renumbered only by the host whose name it bore. So those two began empty ledgers beside
their full ones, and the election adopted the third.

**Fix.** A host that has none of the folders that it wants takes those whose last host has left the list. In a
`--dir` that hosts share the wanted ledgers are there, so none is taken. An agent's folder is taken only if it is
the only one.

**Test.** `test_hosts_with_new_addresses_in_another_order_keep_their_ledgers`, in
`tests/launcher/test_histories.py`.

**Cost.** None.

That rule missed addresses that were swapped, and `swapped-disks-restart-job` has the one that replaced it.
