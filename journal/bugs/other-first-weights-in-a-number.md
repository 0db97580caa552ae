# A whole number or a text from first weights that a later worker builds otherwise (open)

**How it shows.** The weights have no seed, or one for each rank, and `k = int(w.argmax())` stands between `join` and the loop. A resumed worker has another `k`,
with no error unless `k` acts in the steps that it replays.

**Cause.** That code sees the first state as the worker has built it. Only its arrays and floats are compared with the job's, since whole numbers and
texts mostly come from the rank or the first step. [The decision](../restoring-when-the-loop-begins.md) names the one way that would mend it, and its price.

**Test.** `test_a_whole_number_from_other_first_weights_is_named` is expected to fail.

**Weighed again, and not built.** The source could say which whole numbers come from a statement that names the state, and only those be compared. That guesses, and misses a
helper function. Sending the first state would mend it, so this is a choice of cost, and not impossible. The manual's rule is one seed for the first state on all ranks.
