# Indexing a corpus in a store

**The problem.** `index` refused a URL, so a corpus on S3 had to be downloaded whole, indexed, and its index uploaded. Indexing touches the file system in some 70 places: it lists, globs and follows the metadata of Delta and Hugging Face, sniffs headers, and scans.

| Option | Verdict |
| --- | --- |
| Download to a scratch folder | It needs a disk as large as the corpus. Not built |
| A path type for both, through all of discovery | Every `glob`, `realpath` and `Path` there changes, for links that a store does not have. Not built |
| **Sparse stand-ins** | Chosen. Names and sizes are real files, so discovery is unchanged. Metadata is copied. The 20 or so reads of content go through one function, which leads to the object |

Reads do not use the machine's page cache, which may hold an earlier object of that URL. They read ahead from 64 KiB up to 8 MiB while they are sequential. An object's ETag stands for a file's time stamps, so an index resumes, and a second listing at the end finds an object that was written meanwhile.

**The danger** is a read that goes to a stand-in itself, and gets zeros. To find those, each `build` of the tests of discovery, metadata and formats was repeated through a file system of fsspec's, and the two fingerprints or kinds of error compared. That found one: Arrow's streams were walked through `pa.memory_map`, which a search for `open(` had missed. After that 390 of 401 agreed. Ten of the others are about links, and one gives a pattern with a local path.

Arrow's streams are read four times over, since their batches cannot be passed over without a map.

**Times,** in seconds, taken alternately. SeaweedFS, a relay in Python and `index` shared three busy cores. Each pair had one fingerprint.

| Corpus | On a disk, cached | In the store, with the upload | Requests |
| --- | --- | --- | --- |
| JSON Lines, 1 MiB in 2 files | 0.6, 0.5, 0.6 | 2.1, 1.7, 1.4 | 27 |
| 952 MiB in 8 files | 0.8, 0.9, 0.7 | 6.1, 6.5, 6.5 | 243 |
| 20 MiB in 1,000 files | 0.6, 0.7, 0.7 | 7.5, 8.2, 7.3 | 2,019 |
| Parquet, 193 MiB in 4 files | 1.2, 1.0, 1.2 | 14.1, 12.4, 13.9 | 439 |

Each process has one request under way, so a distant store wants a larger `--jobs`.

**Tests.** `tests/stores/test_index_in_a_store.py`.
