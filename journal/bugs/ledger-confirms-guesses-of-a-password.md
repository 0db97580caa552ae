# The ledger confirmed guesses of a password

**Found by** an independent test of recent fixes, on real processes. No release had it.

**How it showed.** The source read `DB_PASS`, `MYSQL_PWD`, `OPENAI_KEY` or `HF_TOKEN_WRITE`. A reader of the ledger picked its value out of 10,000 guesses, offline.

**Cause.** [An attempt to check a fork](fork-after-the-last-state-is-unchecked.md) recorded an unsalted 16-bit digest of each variable that the source read. It knew credentials only by the endings of their names.

**Fix.** That attempt was undone, so the ledger has no such digests.

**Test.** `test_the_ledgers_start_tells_nothing_of_a_variable_that_the_program_reads`.

**Cost.** That fork was unchecked again, and is now refused.
