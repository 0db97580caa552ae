# One kill cut rank 0's list short, if no checkpoint could hold it

**Found by** an independent test of ordinary scripts. 0.5.0 has it too.

**How it showed.** Rank 0 of three collected Arrow tables, and was killed. The job exited 0, and exported 15 of 40 rows.

**Cause.** The source had marked rank 0 as a keeper, but the mark was dropped once a search named the data, even as unsaved. Unsaved data has no keepers, and counts as lost only when all workers are.

**Fix.** The mark stays. Rank 0 also gets one for unsaved data that the code after the loop names, since it exports what every rank collects. Its loss then counts as a resume.

**Test.** `test_rows_that_cannot_be_saved_outlast_the_kill_of_rank_0`, and `test_so_does_a_generator_that_a_pass_has_made`.

**Cost.** That loss costs a short job a replay from step 0. A long one exits 2 and names the data, where it went on without it.

**What is left.** Any other restarted rank begins unsaved data afresh, as the job says when it first sees that data.
