# Short rows licensed a batch of huge ones

**Found by.** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** Indexing a Parquet file of 49 KB, with 1,024 rows of 1 MiB after short ones, took
2,113 MiB.

**Cause.** Each batch was sized by the one before, up to 1,024 rows.

**Fix.** The guess is gone. A batch has 64 rows, unless the footer proves that more fit in 16 MiB.

**Test.** `test_short_rows_give_no_licence_for_a_batch_of_huge_ones`, in
`tests/data/test_checked_bytes.py`.

**Cost.** Indexing a million rows of 100 bytes went from 0.85 to 2.29 s, in one run each on a busy
machine. That includes the views of `stale-cache-wrong-rows`. Memory is now bounded by 64 rows,
which is still much if each is near the limit of 1 GiB.

**What else was tried or weighed.** Reading the dictionary to learn the longest value would not
bound plain or delta coding. Not built.
