# A stop left a gzip file unreadable, if it had no `with`

**Found by** an independent test of carried data, as a lead.

**How it showed.** `zcat` said that the file ended early. After a resume that appended, it was invalid.

**Cause.** The stop skips the program's `close`, and the worker's exit did not finish the file.

**Fix.** After the program's exit handlers, a worker closes each gzip, bz2 and xz file that is open for writing, from the outermost wrapper in.

**Test.** `test_a_stop_closes_a_compressed_log_that_has_no_with`.

**Cost, and what is left.** Each exit lists the process's objects. A kill or a crash still leaves such a file unfinished.
