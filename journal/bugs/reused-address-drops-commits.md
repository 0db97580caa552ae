# A dropped host counts again if its successor had its address (open)

**Found by** an independent test of [the stored lists](earlier-list-drops-commits.md), on real processes.

**How it shows.** A job with no shared folder runs on `a,b,c`. A new machine takes `c`'s address, and commits with `a` while `b` lags. Then `a` is emptied, and the old `c` comes back at that address, after a reboot.
The launch goes on from `b` with no error. With 209 steps confirmed, it stopped at step 107.

**Cause.** A ledger stores a list by its addresses, so `b` sees one list throughout. To it, the old `c` is like a disk that was put back, and so two of three are damaged.

**Why it is open.** No fix was tried. A list would have to name its ledgers too, and an emptied disk gives a sound list a new one.

**Test.** `tests/open/test_reused_addresses.py`.
