# Halves of samples passed if their tars shared an extension (a limit)

**What remains is a limit of the contract, and is not fixed.** Such files have the very bytes of a sound corpus, and a fix that was tried refused sound ones. [The manual](../../docs/data.md#folders-that-need-a-choice) states it, and its test stays.

**Found by** reading the fix of `tar-halves-still-pass`. 0.5.0 has it too.

**How it showed.** 99 images and their 99 masks, all PNG, gave 198 records, with exit 0.

**Cause.** Keys were compared only between archives with no extension in common.

**Fix.** Archives are also set apart by any difference in their extensions, and by the words of their names and keys. If two sets have at most 256 archives, or a sample of the keys of one's first archive occurs anywhere in the other,
both sets are read whole, and need a choice if nine in ten keys pair up. `--as-is` skips the check.

**Test.** `test_halves_that_share_an_extension_need_a_choice` and `test_series_of_archives_are_compared_as_wholes` in `tests/data/test_tar_columns.py`. All six cases failed before.

**Cost.** Two sound sets with one extension and about one length that both count from 0 need `--as-is`, or their folders named. Such sets are read once more.

**Large sets.** At first only their first archives were compared, so halves in another order passed. `test_large_sets_of_halves_need_a_choice_in_any_order` was the expected failure. Such sets are now read once more too.

**What is left.** Halves that differ only in the numbers of their archives, or that have the same two or more extensions. Two shards of images that each count from 0 have just the names of 99 images and their 99 masks,
and only the program knows what the pixels mean. So any rule that refuses the one refuses the other. For several extensions that was tried, and [it refused sound corpora](sound-corpora-taken-for-columns.md).
`test_halves_that_are_named_like_shards_need_a_choice` is the expected failure.
