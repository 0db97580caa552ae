# A replay computes an unnamed evaluation again past eight different sums (open)

This is a limit that `docs/evaluation.md` states.

**How it shows.** Nine ranks get nine different sums from one `job.evaluate`, and all die. In the replay the function is called again.
With eight ranks it is not.

**Cause.** The ledger keeps eight results of one call.

**Not fixed.** Each result may take 256 KiB, and a job may have hundreds of ranks. A limit in bytes was reasoned about, and not built. Each new result writes the
call's whole entry again, so 512 ranks with 100 bytes each could add 13 MB to the ledger for one call. Avoiding that takes a new kind of entry.

**Test.** An expected failure in `tests/open/test_repeats.py`.
