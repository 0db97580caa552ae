# A lower `SAMESTEP_CACHE_MIB` left the cache's file as large as it was

**Found by.** an independent test of suspected bugs in the interface and the connectors.

**How it showed.** The file kept 77 MiB under a setting of 16.

**Cause.** Nothing cut the file to its new number of sets.

**Fix.** Opening the cache cuts it. Another job that uses a larger size only loses pages, since each
has a checksum.

**Test.** `test_a_smaller_size_shrinks_the_file`, in `tests/stores/test_page_cache.py`.

**Cost.** Two jobs with different sizes on one machine cost the larger some requests.
