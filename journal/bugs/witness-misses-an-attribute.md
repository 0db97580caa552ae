# Two ranks' assignment to an attribute was believed if the third died

**Found by** an independent test, on real processes. 0.5.0 has it too.

**How it showed.** Two of three ranks ran `box.lr = 0.5`, where `box` was in `state`, and the third was killed in that pass. The job exited 0, and not 4.

**Cause.** [The search for such changes](07-lone-survivor-drift-rest.md) knew assignments to items, but not to attributes.

**Fix.** It counts both.

**Test.** `test_a_rank_that_skips_a_change_of_the_state_by_two_others_is_needed`.

**Cost.** The loss of a rank that skips such an assignment sends the job back to a checkpoint, even if the attribute is not saved.
