# A store that could be read and not written could depose sound coordinators

**Found by** reading `Watch`, whose promise was that an outage deposes nobody.

**How it showed.** While a store is full, no set can rewrite its sign. A machine that came then took the set for dead, and raced it when the store returned.
If it won, every step of the outage was run again. One try on real processes happened to go well, so the test is of `Watch` alone.

**Fix.** A look that finds no change counts only if that machine can write a small file there.

**Test.** `test_a_watch_counts_no_time_in_which_the_folder_cannot_be_written`.
