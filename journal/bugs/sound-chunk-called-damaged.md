# A sound chunk was called damaged

**Found by** an independent test of large jobs.

**How it showed.** 32 machines in alternating zones, with 21,856 slots and 8 MiB of float16, made 12 views in 18 s, each for a damaged chunk.

**Cause.** A chunk holds one row for each subtree that its sender cannot add up, so it has no fixed bound. One of over 64 MiB was taken for damage if it came before its reduction had begun.

**Fix.** The limit is gone. It guarded nothing: a header has its own checksum, and an early chunk that finds no room stays in its socket until its route says whether its size is right.

**Test.** `test_an_early_chunk_may_be_larger_than_64_mib`, on two machines' data threads. The job of 32 machines was not run again. The test of the old limit now expects the same refusal once the reduction has begun.

**Cost.** None.
