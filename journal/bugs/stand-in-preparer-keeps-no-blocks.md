# A rank with no slot of its own decoded its blocks again and again

**Found by** reading the fix that lets a preparer keep its worker's blocks.

**How it showed.** Under `balance` a rank may expect no slot, and still stand in for another. A feed that was told so decoded 15.9 times
the Parquet rows that it read, in place of 1.04 times, with no spare room in its cache. The records were right.

**Cause.** The cache was sized for the lanes of zero slots.

**Fix.** It is sized for one slot at least. That takes the memory of any other rank.

**Test.** `test_a_rank_with_no_slot_of_its_own_keeps_the_blocks_of_one`, in `tests/data/test_feed.py`.
