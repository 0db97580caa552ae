# A full disk left an older mark on a ledger

**Found by** an independent test of the core, by reading.

**How it showed.** `samestep.coordinators` still named the former coordinators, so a later start would count that ledger among the wrong ones.

**Cause.** The mark is replaced through a new file, and a failure was ignored as if it had left no mark.

**Fix.** If that fails, the mark is written over in place, which takes no new block.

**Test.** `test_a_full_disk_leaves_no_older_mark_on_a_ledger`, which makes the write fail. It was not shown on a disk that was really full.

**Cost.** None.
