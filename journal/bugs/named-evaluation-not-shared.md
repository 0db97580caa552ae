# Ranks with different imports did not share a named evaluation

**Found by.** An independent test of the cluster under load and faults.

**How it showed.** Rank 0 alone imported a module of the program. Each rank then made the whole
evaluation, and a timing in its sums stopped the job with exit 4.

**Cause.** The call's key held a digest of the modules that this rank had imported.

**Fix.** It holds those that the script can be seen to import, which are the same on every rank.

**Test.** `test_ranks_that_import_different_modules_share_a_named_evaluation`, in
`tests/worker/test_as_launched.py`.

**Cost.** Sums that an earlier release stored are computed again in a replay, if the script has an
import that was not reached before `join`. An edit of a module that is imported by a computed name
no longer makes stored sums be computed again.
