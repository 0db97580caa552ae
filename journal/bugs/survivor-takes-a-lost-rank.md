# A survivor that takes a lost rank drops that rank's pass in silence

**Open.** It breaks invariant 10. Seed 8100209 of `forks` found it, and fails at efea05b5 too. It was not tried on real processes.

**How it shows.** A machine of one worker has rank 0, and a machine of three has ranks 1 to 3. The second crashes just before step 4 is committed, so its ranks never run that pass.
A spare of two workers comes, and `roster._aligned` puts it first. The lone survivor is now rank 2, and waits ahead while ranks 0 and 1 replay. Nobody runs rank 2's pass of step 4, and no warning names it. The steps and the model are right.

**Cause.** A view with a survivor reports no lost pass, since its replay is to run them again. That holds for the survivor's rank only if it had that rank before.

**A likely fix**, not tried: `RollCall._view` keeps the survivor's new rank in `cut_short`, and the warning for such a view names it. The referee must then accept that report from a view that goes back.

**Test.** `test_a_survivor_that_takes_a_lost_rank_drops_no_pass_in_silence`, in `tests/simulation/test_seeds.py`. It is a seed, so a change to the messages can make it pass with the bug still there.
