# A shrink dropped a rank's native state

**Found by** reading the code of [the whole restore](../whole-restore.md).

**How it showed.** Ranks added different tokens to a tokenizer. A resume on fewer workers went on without the last rank's.

**Cause.** Native states were not compared, since ranks differ in a tokenizer's truncation.

**Fix.** They are compared without the truncation and the padding.

**Cost, and what is left.** Each search reads a changed native state once more.

**Test.** `test_a_shrink_does_not_drop_the_tokens_that_a_rank_has_added`.
