# A resize started too few agents once `run` had dropped one

**Found by** a lead in the round's journal.

**How it showed.** After one of three was dropped, a resize to four started only one more.

**Cause.** The drop lowered the count of spares for good.

**Fix.** It counts only until the job wants another size. A resize to the same size still starts none.

**Test.** `test_a_resize_brings_back_as_many_agents_as_it_asks_for`, on the launcher's logic with no processes.

**Cost.** None.
