# A failed link was excused for ever

**Found by** seed 1288 of `donors`, before any release. All had voted, and a checkpoint waited for data from a machine that could not reach its writer.

**Cause.** The leader holds a failed link back while it finds out whether the other machine has gone, and can be covered. Nobody is covered once all have voted, so it never decided.

**Fix.** From then on, and once states have differed, a failed link is a fault at once.

**Test.** `test_a_link_that_fails_after_all_have_voted_ends_the_view`.
