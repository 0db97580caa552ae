# The self-test did not close a file that `gc.freeze()` had frozen

**Found by** an independent test of [the fix for its open files](self-test-corrupts-open-file.md).

**How it showed.** Rank 1's gzip log could not be read past a resume, and the job exited 0.

**Cause.** The collector's list lacks frozen objects.

**Fix.** They are thawed first.

**Test.** `test_the_restarted_rank_closes_its_files_before_its_successor_starts` freezes its file.

**Cost.** None.

## Three more kinds of file

**How they showed.** A zip with an open member and a Parquet file could not be read, and a `BufferedWriter` around a gzip file lost its buffer.

**Cause.** Files were closed in an order that went by their types, and native writers not at all.

**Fix.** A file is closed before those that it holds. No list can have every native writer, so the self-test stands back instead: with its vote, a rank says whether it writes to a file by a descriptor that none of Python's file objects has. If the tested rank or a later one does, none is restarted.

**Tests.** `test_a_file_is_closed_before_the_one_that_it_writes_to` and `test_no_parquet_file_is_left_unfinished`.

**Cost.** Such a resume has no self-test.

**Not covered.** An ending that the program's own clean-up writes, such as the last bracket of a JSON list.
