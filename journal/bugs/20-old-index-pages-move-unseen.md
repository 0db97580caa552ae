# Pages of a version-1 index could move unseen

**Found by.** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** Two runs of a large unsealed table changed places during a job with no new time
stamp, and 554 of 10,000 records came under other ids.

**Cause.** The table was hashed once for each time stamp, and read unchecked after that.

**Fix.** The first pass keeps a CRC of each page of 256 entries. Every later entry is compared with
its page, and the page with its CRC. Time stamps and the special case for zeros are gone.

**Test.** `test_an_old_index_is_checked_at_every_read`, in `tests/data/test_checked_bytes.py`.

**Cost.** For manifests of version 1 only: a thousandth of the table in each worker's memory, and
one more read of 4 KiB for each record if the table is over 32 MiB.
