# A `load_dataset` cache that lacked a shard was accepted

**Found by.** an independent test of the data connectors.

**How it showed.** One of three shards was missing, and `index` gave 4,000 of 6,000 records with
exit 0.

**Cause.** A split was made of the files that existed.

**Fix.** A shard's name says how many there are, so a split lists them all, and the usual check
reports the missing one. The fix of `named-map-cache-joined` had done so where `dataset_info.json`
names the dataset. It now holds without a name too.

**Test.** `test_a_cache_that_lacks_a_shard_is_refused`, in `tests/data/test_metadata.py`.

**Cost.** None known.

**What else was tried or weighed.** Asking the same of any folder with names like `00000-of-01024`.
People download the first shards of a large corpus on purpose.
