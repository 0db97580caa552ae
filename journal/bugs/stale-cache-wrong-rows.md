# A job trained on cached rows of a replaced corpus

**Found by.** an independent test of the data connectors.

**How it showed.** With 8 workers and a cache that held the old pages of an Arrow corpus, 11 to 40
of 160 rows were of the old version, with exit 0.

**Cause.** A block was decoded from one read and hashed from a second. Another worker emptied the
shared cache between the two. Footers and the headers of copied blocks were read twice as well.

**Fix.** All reads of Parquet, Arrow and their copies go through `formats/pinned.py`, a view in
which each page is read once. A block is hashed and then decoded through one view, which starts from
the pages that the file's schema came from. So pyarrow also no longer decodes a block that fails its
check.

**Test.** `test_rows_are_made_of_the_bytes_that_were_checked`, in
`tests/data/test_checked_bytes.py`. It gives old bytes for the first n reads, for each n, and failed
for all three formats and their copies.

**Cost.** More copying. In one run each on a busy machine, reading all 100 blocks of a 200 MB
Parquet file went from 0.78 to 0.82 s, and indexing it from 0.23 to 0.64 s, which includes the
smaller batches of `44-parquet-batch-of-huge-rows`. Reading the copy of a 100 MB file went from 0.19
to 0.44 s. Fingerprints are unchanged.

**What else was tried or weighed.** Adding the manifest's digest to the cache's key would have ended
this trigger, and left the same race for a local file that is replaced. Not built.
