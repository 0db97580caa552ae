# Ctrl-C early in a fork's first run made `verify` fail

**Found by** an independent test of the operator's tools, as a lead. It showed in 1 of 8 interrupts at different times.

**How it showed.** `copies failed: coordinator-0 has no ledger`, on a fork that was whole.

**Cause.** `run.json` names the coordinators before they have made their ledgers, and `verify` took those for lost.

**Fix.** In a fork's folder in which no agent has run, a ledger that does not exist is not expected.

**Test.** `test_verify_passes_a_fork_that_was_interrupted_before_it_had_ledgers`, in `tests/launcher/test_kept_files.py`.

**Cost.** None.
