# A change in an Arrow file's footer gave other records

**Found by.** an independent test of the data connectors.

**How it showed.** With two columns' names exchanged in the footer during a job, 3,800 of 4,000
records were wrong, with exit 0.

**Cause.** Each block was decoded by the footer on the disk, and checked with the footer that had
been read when the file was opened.

**Fix.** The fix of `stale-cache-wrong-rows` had mended it before it was reported: every block's
view starts from the footer's pinned pages. The job gets the right records while it keeps those, and
`DataError` once it opens the file again.

**Test.** `test_a_footer_that_changes_after_the_first_read_gives_no_other_rows`, in
`tests/data/test_checked_bytes.py`.

**Cost.** No more than that fix's.
