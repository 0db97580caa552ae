# `index` joins `corpus.en` and `test.en`

This bug is open. It was noted as a limit of a fix, and then reproduced on real processes.

## How it showed

`samestep index texts --format text --include '*.en'` made one corpus of both files, with exit 0, so
held-out data would be trained on.

## The cause

Files of unknown endings may be source code, where a name such as `test` marks no split. So
`_has_splits` wants the words of two splits, and `corpus` is none.

## The test

`test_index_does_not_join_a_test_split_of_an_unknown_ending` in `tests/open/test_gaps.py`.
