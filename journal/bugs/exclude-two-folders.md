# With two folders, `--exclude 'old/*'` excluded nothing

**Found by.** an independent test of the data connectors.

**How it showed.** `index web books --exclude 'old/*'` gave 300 records for 200, and said nothing.

**Cause.** Patterns were matched against the path from the folder that all arguments share.

**Fix.** A pattern is matched within each named folder, and still within the shared one, which the
advice in errors uses. A pattern that matches no file is refused if it would match from another
folder, or names a folder, as `--exclude old` does.

**Test.** `test_patterns_are_matched_within_each_named_folder` and
`test_a_pattern_that_just_misses_its_files_is_refused`, in `tests/data/test_discovery.py`.

**Cost.** Indexing such folders again gives the records that were asked for, and so another
fingerprint.

**What else was tried or weighed.** Refusing every pattern that matches nothing would break scripts
that always pass `--exclude '*.tmp'`.
