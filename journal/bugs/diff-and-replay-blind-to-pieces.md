# `diff` took two jobs with other sharded state for equal

**Found by** an independent test of the operator's tools.

**How it showed.** Two jobs differed only in an average in `piece.state`. `diff` and `replay` exited 0, and a fork with the other argument saved 19234.236 for 9617.118.

**Cause.** No entry had the pieces' digests. [Recording them](replayed-pieces-never-compared.md) mended `replay` and `fork`, but `diff` did not read the new field.

**Fix.** `diff` compares it too.

**Test.** `test_diff_and_fork_tell_jobs_apart_that_differ_only_in_their_pieces`.

**Cost.** None. States that 0.5.0 recorded have no such digest, so [`diff` refuses those](diff-blind-to-old-pieces.md).
