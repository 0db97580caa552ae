# Splits with an unknown ending were joined

**Found by.** an independent test of the data connectors.

**How it showed.** `--include '*.tokens'` put WikiText's validation and test files into the
manifest.

**Cause.** All unknown endings were exempt from the checks of splits and copies, for the sake of
source code.

**Fix.** Only files that are chosen along with source code, by a list of endings, are exempt. Other
unknown endings mark splits if the names have the words of two. The ending itself counts, as in
`ptb.valid`.

**Test.** `test_names_mark_splits_under_any_ending` and `test_a_copy_is_found_under_any_ending`, in
`tests/data/test_discovery.py`.

**Cost.** Code in a language that is not on the list may be asked about, if it has both `train` and
`test` in its names, or two equal files. `corpus.en` beside `test.en` is still joined, since one
such word is usual in code.
