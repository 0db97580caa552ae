# The cache went on serving a damaged index

**Found by.** an independent test of the data connectors.

**How it showed.** A job stopped on a truncated table in the store, and went on stopping after the
table was uploaded again.

**Cause.** The cache was emptied only for errors in fetching records, and a small table is read
earlier, when its source is opened.

**Fix.** `objects.past_the_cache` wraps opening and fetching alike, and `samestep show` uses it too.
It also forgets the objects' sizes. A source that has raised any `DataError` is opened afresh.

**Test.** `test_the_cache_lets_go_of_a_damaged_index`, in `tests/data/test_checked_bytes.py`.

**Cost.** None known.
