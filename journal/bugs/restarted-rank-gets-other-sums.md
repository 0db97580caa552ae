# After the loop, a restarted rank got the sums of another evaluation

**Found by.** An independent test of evaluation.

**How it showed.** Rank 0 evaluated three variants from one line, and skipped those that had a
result file. Killed after the first, it wrote 100, 100 and 300 for 100, 200 and 300, with exit 0.

**Cause.** Calls from one line differ only by their count, and the new worker counted from 1 again.
Sums from outside the loop were kept until every agent was new, not until the worker was.

**Fix.** The agent adds to the key of such a call the view in which the worker made its first one
at that step. A replacement is always in a later view. Never answering from the ledger outside the
loop was not built, since a rank that is late for a named call must get the others' sums.

**Test.** `test_after_the_loop_a_restarted_rank_may_skip_what_it_has_evaluated` in
`tests/postmortem/test_stored_evaluations.py`, with a name and without.

**Cost.** Outside the loop, ranks that begin to evaluate on either side of a fault do not share the
work of a named call, so a timing may differ between them.
