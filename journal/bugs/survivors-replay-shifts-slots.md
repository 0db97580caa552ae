# A survivor's replay shifts the other ranks' slots

**Found by** the outside check, seed 3 of `varied`. Rank 4 of 10 waited, and ranks 5 to 7 each got the slot of the rank before. No release had it.

**Cause.** The slots were cut anew among the nine ranks that replayed.

**Fix.** Each rank keeps its own, and one neighbour adds the survivor's. So a large job's replay can take twice as long as its steps did, as that of a job of two does.
The outside check had no case for a stand-in. It now accepts exactly that share, and only in a step that has been yielded before. It does not see whether a survivor waits.

**Test.** `test_every_rank_keeps_its_own_slots_while_a_survivor_waits`.
