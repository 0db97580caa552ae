# `index` joined `corpus.en` and `test.en`

**Found by.** It was noted as a limit of a fix, and then reproduced on real processes.

**How it showed.** `samestep index texts --format text --include '*.en'` made one corpus of both files,
with exit 0, so held-out data would be trained on.

**Cause.** Files of unknown endings may be source code, where a name such as `test` marks no split. So
`index` wanted the words of two splits, and `corpus` is none.

**Fix.** One word for held-out data is enough, unless the files include known source code.

**Test.** `test_names_mark_splits_under_any_ending`, in `tests/data/test_discovery.py`.

**Cost.** Code in a language that is not on the list is asked about if it has a `test` folder.
