# A card that only named its splits made `index` drop files

**Found by.** an independent test of the fix of `hub-card-splits-joined`, which had caused it. No
release had it.

**How it showed.** `train_2.jsonl` beside `train.jsonl` was left out, with exit 0.

**Cause.** Parts that were guessed from names were treated as the card's own list.

**Fix.** A guess can only make `index` ask, and leaves no file out. It also knows names such as
`train_2`.

**Test.** `test_a_card_that_only_names_splits_leaves_no_file_out`, in `tests/data/test_metadata.py`.

**Cost.** None known.
