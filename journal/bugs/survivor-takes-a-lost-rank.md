# A survivor that took a lost rank dropped that rank's pass in silence

**Found by** seed 8100209 of `forks`, and then reproduced on real processes. It broke invariant 10.

**How it showed.** A machine of one worker has rank 0, and a machine of three has ranks 1 to 3. The second is lost before its ranks have ended the pass of step 4.
A spare of two workers comes, and `roster._aligned` puts it first. The lone survivor is now rank 2, and waits ahead while ranks 0 and 1 replay. Nobody ran rank 2's pass of step 4, and no warning named it. The steps and the model were right.

**Cause.** A view with a survivor reported no lost pass, since its replay is to run them again. That holds for the survivor's rank only if it had that rank before.

**Fix.** Such a view names the survivor's rank in `cut_short` if another worker had it, and the usual warning follows. The referee accepts from it that one rank and no other.

**Not chosen.** Keeping the survivor's rank. A machine's ranks are contiguous, so a shrink or a spare of another size can make that impossible.

**Cost.** The warning also comes if the rank's last holder had ended its pass.

**Tests.** `test_a_survivor_that_takes_a_lost_rank_drops_no_pass_in_silence` is a story, with a survivor that keeps its rank and one that gets a new one as controls. `tests/faults/test_survivors_rank.py` has real processes. Both failed before the fix.
