# A loss at a pool's start locked its store

- **Found by** an independent test of 0.5.0.
- **How it showed.** Every later machine exited 2 with "belongs to another job".
- **Cause.** An unused claim was freed only when a lease lapsed, and a new set deleted that lease.
- **Fix.** A new set that finds no history frees the claim, by the same function.
- **Test.** `tests/storage/test_anchors.py`, `test_a_new_set_frees_the_claim_of_a_job_that_saved_nothing`, which was written after the fix. The case that first showed it holds on real processes.
- **Cost.** Two listings for such a set.
