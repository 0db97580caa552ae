# After `adopt`, a job ran once, and the same command then exited 2

**Found by** an independent test of [rule 14](launch-ignores-later-history.md). No release had it.

**How it showed.** A later host kept checkpoints of the steps that the adoption had given up. The next launch took them for lacking commits.

**Cause.** They were overlooked only in the adopted start.

**Fix.** A host that is accepted with such checkpoints lists them in `samestep.given-up`, and shows them no more. One that sat the adopted start out is still refused.

**Test.** `test_checkpoints_that_an_adoption_gave_up_refuse_no_later_start`.

**Cost.** None.
