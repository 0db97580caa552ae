# The upgrade took the votes of seats that had moved

**Found by** an independent test of the upgrade. No release had it.

**How it showed.** A job with a shared folder, whose seats 0.5.0 had moved, did not resume with two of its three coordinators.

**Cause.** Rule 7's note now names the set's line too, so no note of 0.5.0 matched.

**Fix.** The old name counts if the coordinator starts in the line that its ledger has stored.

**Test.** `test_a_note_of_the_last_release_counts_only_in_its_ledgers_own_line`, in `tests/coordinator/test_stored_seats.py`.
