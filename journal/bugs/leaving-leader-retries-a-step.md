# A notice to the leader's machine can cost the retry of a step

**Open.** It was found by the outside check of pools, whose rule `smooth` failed at seeds 913504 and 913506. The bits were right, and the two runs lost 0.2 s and 0.4 s.

**Cause.** The leader passes its seat on just after a commit, when the next step is already open and its own machine works on. The new leader calls the roll, and leaves that machine out at once. So the others begin the step again.

**Test.** `test_a_leaver_ends_the_step_that_it_has_begun`, in `tests/simulation/test_notice_stories.py`. There the leader only resigns, and a control keeps it.
