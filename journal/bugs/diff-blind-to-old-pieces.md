# `diff` took the sharded states of 0.5.0 for equal

**Found by** reading [the fix for later jobs](diff-and-replay-blind-to-pieces.md).

**How it showed.** Two jobs of 0.5.0 differed only in an average in `piece.state`. `diff` said that they agree, and exited 0.

**Cause.** That release recorded no digest of the pieces, and a missing digest counted as an equal one.

**Fix.** If `diff` finds no difference, and the last recorded state lacks that digest, it says so and exits 2.

**Test.** `test_diff_does_not_take_sharded_states_with_no_digest_for_equal`, on two runs that 0.5.0 wrote.

**Cost.** It exits 2 for equal jobs too. Their checkpoints can be compared through `load_sharded`.
