# `index` refused sound corpora as columns or halves

**Found by** an independent test of the fixes of `unnamed-labels-taken-for-tokens` and `tar-halves-share-an-extension`, which had caused it. No release had it.

**How it showed.** `en.bin` and `de.bin` with 200 documents each were refused, and so were two sets of tars with whole samples under the same numbers.

**Cause.** Equal counts and equal keys were taken as proof, though corpora are often cut and numbered alike.

**Fix.** An equal count needs a second sign: a role in the names, rows of another width, or documents that grow and shrink together.
Tars with the same two or more extensions hold whole samples. The refusals name `--as-is`.

**Test.** `test_equal_counts_show_columns_only_with_another_sign` and `test_samples_with_the_same_several_members_are_whole` in `tests/data`.

**Cost.** Halves that both have, say, a `.png` and a `.json` pass, as in 0.5.0.

**Later,** CI's `test_the_gpt` showed that two equal files among the example's 735 had it refused. Overlooking one sign for every 16 series was not enough. Over 32 series are now judged by their names alone.
