# A finished run that was copied over an earlier copy read as the earlier one

**Found by** an independent test of the operator's tools.

**How it showed.** A run was copied with `cp -a` while it ran, and again to the same place once it had finished.
`load_state` on the copy gave a model from the time of the first copy, with no error.

**Cause.** SQLite deletes its write-ahead log at a clean close. So the first copy's log stayed, and its old pages were
laid over the new database.

**Fix.** A coordinator leaves an empty log behind, which replaces the old one in any copy. That also mends restoring a
stopped run over a killed one, where the newer log had made the ledgers corrupt.

**Test.** `test_a_stopped_run_may_be_copied_over_a_killed_one`, in `tests/launcher/test_used_folders.py`.

**Cost.** One empty file. A run that an earlier release closed has none, until it is resumed.
