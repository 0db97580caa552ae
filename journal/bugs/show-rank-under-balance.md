# `show --record` named the wrong rank under `balance`

**Found by.** An independent test of the operator's tools.

**How it showed.** It named rank 1 for records that only rank 0 had computed.

**Cause.** It worked the rank out from an even cut of the slots.

**Fix.** With `balance` and more than one worker, it names no rank. The counts in the ledger give
the machine at most, and not even that for a step in which one was covered.

**Test.** `test_show_names_a_rank_only_if_the_ledger_knows_it`, in
`tests/postmortem/test_verdicts.py`.

**Cost.** `rank` is null in the JSON for such steps.
