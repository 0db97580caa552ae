# A snapshot of links lost files to its original's newer log

**Found by.** an independent test of the fix of `linked-delta-partition`, which had caused it. No
release had it.

**How it showed.** A `cp -rs` copy of a Delta table gave 10 of its 1,000 rows once the original was
updated.

**Cause.** Both logs were applied.

**Fix.** The metadata on the user's own paths is followed first, and that beside a link's target
only for files that it does not list.

**Test.** `test_a_snapshot_of_links_follows_its_own_log`, in `tests/data/test_metadata.py`.

**Cost.** None known.
