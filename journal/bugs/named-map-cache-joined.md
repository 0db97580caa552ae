# A named result of `map` was joined to its split

**Found by.** an independent test of suspected bugs in the interface and the connectors.

**How it showed.** A cache with `cleaned-train.arrow` beside a split of 50 records gave 100.

**Cause.** Any file whose name ended in a split's name counted as that split.

**Fix.** The names are made as `datasets.naming` makes them, from the dataset's name, the split and
the number of shards in `dataset_info.json`. A missing shard is therefore reported too. If no file
has the dataset's name, each series of files is a part of its own, and `index` asks.

**Test.** `test_a_named_result_of_map_is_not_part_of_its_split`, in `tests/data/test_metadata.py`.

**Cost.** None known.
