# The splits of a hub download were joined

**Found by.** an independent test of the data connectors.

**How it showed.** Two splits of 50 records, which the card listed only under `dataset_info`, became
one manifest of 100.

**Cause.** A card without `configs` was ignored, as was a card above the named folder. The hub's
shard names marked splits only if one was exactly `train`.

**Fix.** A card is sought in all the folders above. One without `configs` gives the names of its
splits, and files or folders of those names are kept apart. With or without a card,
`data/NAME-00000-of-00001` marks a split of any name, as `SPLIT_PATTERN_SHARDED` does in `datasets`,
and so do shards named like `train_sft`.

**Test.** `test_a_cards_splits_are_kept_apart_in_any_folder_below_it` in
`tests/data/test_metadata.py`, and `test_the_hubs_shards_mark_splits_of_any_name` in
`test_discovery.py`.

**Cost.** A folder `data` with two such series that do belong together now needs `--include` for
each.
