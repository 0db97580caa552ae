# A type that the program had registered broke the reader

**Found by.** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** A Feather corpus with a `pandas.cut` column could not be read once the program
had used `pandas.read_parquet`.

**Cause.** pyarrow runs the code of any registered extension type when it reads a schema, and
pandas's raised.

**Fix.** The schema is given to pyarrow with the names of all extension types but Arrow's own
changed in one letter, so it finds none of them. That is done in memory, after hashing, for Arrow
files, streams, Parquet and copies. Manifests of version 1 are exempt, since their checksums depend
on the types' names.

**Test.** `test_no_code_of_a_registered_type_is_run`, in `tests/data/test_checked_bytes.py`.

**Cost.** About 50 lines that walk Arrow's FlatBuffers schema.

**What else was tried or weighed.** Unregistering types around a read would race with the program's
threads. A copy without the metadata would change fingerprints.
