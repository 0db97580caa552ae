# Indexing again deleted the copies that a mixture read

**Found by.** an independent test of the data connectors.

**How it showed.** After `chmod` and a second `index` with the same fingerprint, a job on the
mixture could not find its copies, and exited 1.

**Cause.** The copies' names followed time stamps, and `index` deleted every table and copy that its
new manifest did not use.

**Fix.** Names follow content, so unchanged data keeps them. And `index` deletes no finished table
or copy, since it cannot know which manifests name them. Naming by content alone would still have
broken a mixture when one file was added to a source.

**Test.** `test_indexing_again_breaks_no_mixture`, in `tests/data/test_checked_bytes.py`.

**Cost.** The tables and copies of changed data stay until the user deletes the folder.
