# A README in a folder above refused unrelated files

**Found by.** an independent test of the fix of `hub-card-splits-joined`, which had caused it.
No release had it.

**How it showed.** `index mine` was refused if a README above `mine` had damaged YAML, or a
configuration with `sep` and no list of files.

**Cause.** A card above the chosen folder had all the say of one inside it, and a configuration
without `data_files` covers every file below its card.

**Fix.** A card above still keeps splits apart. Its options count only for files that its
`data_files` match, and a damaged one is passed over.

**Test.** `test_a_card_above_does_not_refuse_files_that_it_does_not_name`, in
`tests/data/test_metadata.py`.

**Cost.** If a download's own card is damaged and only a folder below it is indexed, its splits are
told apart by their names alone, as in the last release.
