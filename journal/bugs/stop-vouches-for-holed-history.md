# A stop counted as good although the shared history had a hole

**Found by** an independent test of the core.

**How it showed.** An older file of the history was purged or damaged during a run. The stop exited 75, and new
machines then exited 2, since the history lacked entries.

**Cause.** The copy was read back once in a leader's term, in its first seconds. A listing's length was that of its
last file, gap or not.

**Fix.** Every save looks for a gap in the listing, and writes from there. The whole copy is read back again before
each good halt.

**Test.** `test_a_history_that_is_harmed_during_a_run_is_whole_at_its_end`, in
`tests/launcher/test_shared_folder.py`, and `test_a_volume_that_is_harmed_after_the_first_audit_is_written_again`,
in `tests/coordinator/test_archivist.py`.

**Cost.** A stop or a finish reads the shared history once. Not measured.
