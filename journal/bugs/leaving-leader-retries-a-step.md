# A notice to the leader's machine cost the retry of a step

**Mended.** It was found by the outside check of pools, whose rule `smooth` failed at seeds 913504 and 913506. The bits were right, and the two runs lost 0.2 s and 0.4 s.

**Cause.** The leader passes its seat on just after a commit, when the next step is already open and its own machine works on. The new leader called the roll, and left that machine out at once. So the others began the step again.

**Fix.** A new leader's first view keeps the leavers (`departures.may_end_step`), which then go between two steps by the usual rule. They still go at once if a member is silent or reports trouble, if a leaver has no state, or if its notice would not outlast a whole step.

**Cost.** No entry records a notice, so the new leader counts a leaver's three further steps anew, and `drain` can return that much later. The notice still bounds it.

**What was tried.**

- The first version ignored the leaver's pass. But `test_a_notice_outlives_the_leader` requires that a dead leader's successor goes on waiting for that pass, so the version was dropped on reading the test. Now only an heir keeps a leaver that is in its pass.
- A wrong guess: that any other new leader would then drop such a leaver. It waits for the pass, and then keeps it. A planted fault showed this, by passing the heir's story, which now also requires that the view comes during the pass.

**Tests.** The last three stories of `tests/simulation/test_notice_stories.py`. `test_a_leaver_ends_the_step_that_it_has_begun` failed before the fix. The other two fail if an heir is treated as any new leader, or if leavers are always kept. The simulator's seeds have no heirs, so 150 seeds of `departures` were run once with every leader as one, and passed.

The outside check's seeds do not fix its timing. With the fix, one run of 913504 met the case again: the lead moved at step 83, the machine left at step 88, and every promise was kept. Two runs of 913506 passed, but neither met the case.
