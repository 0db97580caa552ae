# A late keeper ended the cover for another rank

**Found by** an independent test of [the fix for a hung keeper](balance-never-replaces-a-hung-keeper.md), which caused it. No release has it.

**How it showed.** Rank 0 was 4 s late in the pass in which rank 2 hung. The job waited two deadlines, where it had waited 5 s.

**Cause.** Both tries to cover failed for the keeper, and counted against both machines.

**Fix.** Tries count for each set of late machines. The finder proposed that, and another independent test found no regression.

**Cost.** A few more views at such a step.

**Test.** `test_a_keeper_that_is_late_for_a_while_does_not_end_the_cover_for_a_hung_rank`, in the simulator, which failed before.
