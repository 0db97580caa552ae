# Preparers could not write the cache that their worker had opened

**Found by** an independent test of the object stores. It came with the fix that gives preparers their own offsets.

**How it showed.** After an evaluation before the loop, 1,000 records took 526 requests in place of 19. With
stale pages in the cache, the job exited 1.

**Cause.** A preparer opens each inherited file again for reading only, samestep's cache included.

**Fix.** Each process opens the cache for itself, as it makes its own client of the store.

**Test.** `test_preparers_can_empty_a_stale_cache_that_their_worker_had_opened`.

**Cost.** One descriptor in each preparer.
