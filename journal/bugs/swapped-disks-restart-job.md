# Machines that came back with each other's addresses began the job again

**Found by** an independent test of the fix of `readdressed-hosts-roll-back`.

**How it showed.** Three hosts stopped at step 400, and came back with the same addresses dealt out differently.
Each made an empty ledger beside its full one, and a new job began at step 0.

**Cause.** That fix took a folder only if its last host had left the list.

**Fix.** One rule replaces it. If all folders in `--dir` bear one host's name, hold a job and are not in use, they
are this machine's, and get its present name before anything else looks at them. The exception is a folder with
every ledger whose host is still listed, since other hosts may have joined it there.

**Test.** `test_hosts_that_have_each_others_addresses_keep_their_ledgers`, in `tests/launcher/test_histories.py`.

**Cost.** A new host must not share the `--dir` of exactly one old host that had only some of the ledgers: the
first of the two to start would take them.
