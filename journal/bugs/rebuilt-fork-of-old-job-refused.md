# A fork at a step of 0.4.0 is refused for data that `fork` has rebuilt (open)

**Found by** an independent test of upgrades. 0.5.0 has it too.

**How it shows.** `fork` replays from step 0, and its checkpoint has the program's list. The fork's run exits 2, and says that it begins without that list.

**Cause.** The old ledger names the list as unsaved. Both `fork._carried` and `StateChecks.note_fork` pass such names on to the fork.

**An attempt that failed.** `_carried` left them out after a replay from step 0, and `note_fork` put them back. The `Fork` entry would need a field to say that its list is complete. That was not built.

**Test.** `tests/open/test_saved_gaps.py`, as an expected failure.

**An attempt that failed.** b111d270 had `fork` run a short job again from step 0. That [wrote over the parent's export](fork-of-old-job-overwrites-its-export.md), and was taken back.
