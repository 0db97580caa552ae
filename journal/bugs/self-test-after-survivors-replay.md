# A survivor's replay sets off the self-test

**Found by** reading the ledgers of `../experiments/survivor_cost.py`. No release had it.

**Cause.** The replay begins from a checkpoint, so it was taken for a resume. The self-test then restarted the last rank, which may be the survivor.

**Fix.** Such a view has no self-test. The survivor's variables already differ from the new workers', which is all that the test arranges.

**Test.** `test_a_survivors_replay_is_not_taken_for_a_resume_that_needs_the_self_test`.
