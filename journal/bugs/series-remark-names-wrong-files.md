# `index` named files as absent that were not

**Found by** independent tests of records.

**How it showed.** `t-00002-of-00005.1.jsonl` was said to lack four fellows. A series from 1 that lacked its last file
was said to lack number 0.

**Cause.** Any name with a total began a series of its own. A series that did not reach its total was taken to count from 0.

**Fix.** A numbered part counts for its shard, unless most shards have such a part. Where both ends are absent, the remark
gives both readings.

**Tests.** The last three of `tests/data/test_series.py`.

**Cost.** If every shard should have a part `.1` and half or more lack it, that is not named.
