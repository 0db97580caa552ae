# A password in a manifest's URL reached the ledger and the logs

**Found by** an independent test of the data path and the guards.

**How it showed.** A program read `http://user:password@host/corpus.json` from a variable. The password was then in all three ledgers, and after a failed read in the logs too.

**Cause.** A URL was one string, which was requested, stored and printed alike.

**Fix.** `locate`, where every URL enters, takes out the login and a web URL's query. They stay in the process's memory, and are put back only in the call to fsspec, whose messages are scrubbed.

Hiding the password wherever a URL is stored or printed was the other option. URLs travel through `data/` as plain strings, so each new message could have leaked it again.

A URL among the script's arguments is still stored, since `replay` must pass the same ones.

**Test.** `test_a_job_reads_with_a_password_that_it_leaves_in_no_file`, against a server that demands the password.

**Cost.** `show` and `verify` need `--manifest` for such a job.
