# A job's log did not name a file that one mixture has twice

**Found by** an independent test of records, as a lead. Only `index` and `verify` named it.

**Cause.** A start did not compare one mixture's sources, since finding copies takes reads.

**Fix.** It compares their files' paths and sizes, which takes none. Copies are still named only by those two commands.

**Test.** `test_a_job_names_a_file_that_one_mixture_has_twice`.

**Cost.** Rank 0 goes once through a mixture's list of files.
