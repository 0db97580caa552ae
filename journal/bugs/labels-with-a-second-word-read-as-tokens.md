# `decoder_labels.npy` beside `input_ids.npy` was indexed as more tokens

**Found by** an independent test of the fix of `word-in-name-refuses-tokens`, which had caused it. No release had it.

**How it showed.** `index` exited 0 with no remark, and the labels became records.

**Cause.** One more word in the name, and a size in no simple ratio, were enough to pass as a corpus.

**Fix.** Two more things must hold. No word for a role in training, such as `ids` or `decoder`, may set the names apart.
And the largest file of each side must have about the same shares of the bytes 0 and 255, in which small classes and -100 show.

**Test.** `test_a_column_of_any_size_shows_in_a_name_or_its_values` in `tests/data/test_not_tokens.py`.

**Cost.** `drug_labels.bin` beside `tokens.bin` needs its files named, as in 0.5.0. For `summary_labels.npy` beside
`articles.npy`, see [the later fix](unnamed-labels-taken-for-tokens.md).
