# A program that carries nothing got other checkpoint files after a fault

**Found by** `test_hosts_that_were_given_a_copy_of_a_run_keep_their_own_ledgers`, which is its test. No release had it.

**How it showed.** A replay wrote the checkpoint of step 12 again, with the same state and other bytes.

**Cause.** A worker that began late says so with its carried data, so that a restore prefers the other ranks'. That was stored even if no rank had any.

**Fix.** If no rank has more to say than that, the file is the bare snapshot.
