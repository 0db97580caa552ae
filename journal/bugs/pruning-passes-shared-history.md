# Pruning ran ahead of the shared history

**Found by.** An independent test of suspected bugs in storage and the guards.

**How it showed.** With the shared folder read-only on the leader's host, the other hosts pruned on.
The history there stayed at step 169, and named only files that were gone.

**Cause.** The leader pruned by its own ledger, and did not know how far the copy had come.

**Fix.** The history notes which entry released each file. The leader asks how many entries the copy
is known to hold, and a file goes only if its entry is among them. See `../deleting-needs-proof.md`.

**Test.** `test_nothing_is_pruned_before_the_shared_history_has_released_it`, in
`tests/simulation/test_checkpoint_stories.py`. On d97963f the keeper finds it in 46 of 600 random
seeds.

**Cost.** Files pile up while the copy cannot be written. Those that a job's last entries release
may stay until it is run again.
