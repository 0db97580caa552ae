# The self-test did not close a file that `gc.freeze()` had frozen

**Found by** an independent test of [the fix for its open files](self-test-corrupts-open-file.md).

**How it showed.** Rank 1's gzip log could not be read past a resume, and the job exited 0.

**Cause.** The collector's list lacks frozen objects.

**Fix.** They are thawed first.

**Test.** `test_the_restarted_rank_closes_its_files_before_its_successor_starts` freezes its file.

**Cost.** None.

**What is left.** Files are closed in an order that goes by their types. So a zip with a member that is open for writing stays unreadable, and a `BufferedWriter` around a gzip file loses its buffer. Each was seen once, and has no test.
