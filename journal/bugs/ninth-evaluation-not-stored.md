# A replay computes an unnamed evaluation again past eight different sums (open)

This is a limit that `docs/evaluation.md` states.

**How it shows.** Nine ranks get nine different sums from one `job.evaluate`, and all die. In the replay the function is called again.
With eight ranks it is not.

**Cause.** The ledger keeps eight results of one call.

**Not fixed.** Each result may take 256 KiB, and a job may have hundreds of ranks.

**Test.** An expected failure in `tests/open/test_repeats.py`.
