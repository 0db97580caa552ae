# Indexing again built on a damaged copy

**Found by.** an independent test of the data connectors.

**How it showed.** After an unpacked copy was cut short, the error said to index again. That gave
2,284 of 5,000 records, one of them half a line, with exit 0.

**Cause.** A copy was named by its original's path and time stamps, and any file of that name was
taken as sound.

**Fix.** A copy is named by a hash of its content, and is never reused for being there. An index
writes every copy again. Only a resumed index keeps one, if the draft's log names it and it still
hashes to that name. If the manifest that is replaced has the same table, its copies' older names
become hard links to the new copies, which mends them for any mixture too.

**Test.** `test_indexing_again_mends_a_copy`,
`test_indexing_again_mends_a_copy_under_an_earlier_releases_name` and
`test_a_sound_copy_is_kept_after_an_interruption`, in `tests/data/test_checked_bytes.py`.

**Cost.** Indexing again unpacks everything again, and each copy is read once more for its name. A
draft of an earlier release is not resumed.
