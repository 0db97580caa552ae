# A host that moved up in `--hosts` took a stale ledger

**Found by** an independent test of the operator's tools.

**How it showed.** The folder of a `samestep run` was copied to every host, and `launch` took the job from step 10
to 40. With the first host dropped, it went on from step 10, with no warning.

**Cause.** A host's own folder was renamed only if the wanted name was free, and the copy had left all names taken.

**Fix.** [A host keeps its most advanced ledger](more-hosts-drop-ledgers.md), and moves the other aside. An agent's
folder that no host has used likewise gives way to the host's own.

**Test.** `test_hosts_that_were_given_a_copy_of_a_run_keep_their_own_ledgers`, in `tests/launcher/test_used_folders.py`.

**Cost.** The folders that are moved aside stay, as `*-former*`, until the user deletes them.
