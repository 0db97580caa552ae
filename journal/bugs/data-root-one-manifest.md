# `SAMESTEP_DATA_ROOT` could not serve two manifests

**Found by.** an independent test of the data connectors.

**How it showed.** Held-out data that had not moved was sought under the training corpus's new
folder, and no value served two phases.

**Cause.** Each manifest took the variable for its own folder, without looking.

**Fix.** A manifest tries the variable's folder, then each ending of its old path below it, and then
its old place. It takes the first that has one of its files, by size and by a hash of 4 KiB that new
manifests store. Every read is still checked in full.

**Test.** `test_the_root_serves_each_manifest_whose_corpus_is_there`, in
`tests/data/test_second_source.py`.

**Cost.** A few `stat` calls, or requests to a store, for each source when a manifest is loaded.
Manifests of earlier releases have no sample, so two of their corpora whose first files have one
name and size can still be confused, which raises `DataError`.
