# Labels with an unrelated name and size were indexed as tokens (a limit)

**What remains is a limit of the contract, and is not fixed.** Such files have the very bytes of a sound corpus, and a fix that was tried refused sound ones. [The manual](../../docs/data.md#folders-that-need-a-choice) states it, and its test stays.

**Found by** an independent test of the fix of `word-in-name-refuses-tokens`. 0.5.0 asked about `summary_labels.npy`, but took labels under other names.

**How it showed.** `index` exited 0 with no remark, and the labels became records.

**Cause.** Values were read only where a name had a word such as `labels`.

**Fix.** `token_columns.py` compares each series of files with the next eight, whatever their names: the kind of their values, their first tokens, and their whole counts of rows and documents.
A `.npy` that is named for labels or targets always needs a choice again. `--as-is` skips both checks.

**Test.** `test_a_column_shows_in_its_contents_under_any_name` and `test_an_array_that_is_named_for_labels_needs_a_choice_whatever_it_holds` in `tests/data/test_not_tokens.py`. All nine cases failed before.

**Cost.** Sound corpora with such signs need `--as-is`, or their files named. To count documents, a series is read once more. Equal counts [need a second sign](sound-corpora-taken-for-columns.md).

**What no check can see.** A file of plain tokens, with unrelated lengths of documents and no telling name or size, has the very bytes of a second corpus.
`tests/open/test_corpora.py` has an expected failure for it, which passes if the lengths are in proportion.
