# A checkpoint was deleted while its entry was being synced

**Found by.** An independent test of the ledger and the disks.

**How it showed.** With ledger syncs of 250 ms and no fault, 14 of 15 checkpoints were deleted under
`--keep-checkpoints 1000`.

**Cause.** The schedule forgot the step when it made the entry, and the history had it only once a
majority did. A heartbeat in between listed a file that nothing claimed.

**Fix.** The schedule keeps the entry until the history has it. A file that no entry names goes only
if the job has passed its step and no such entry is pending. See `../deleting-needs-proof.md`.

**Test.** `test_a_checkpoint_is_not_deleted_while_its_entry_is_being_synced`, in
`tests/simulation/test_checkpoint_stories.py`. On d97963f the simulator's keeper also finds it in 3
of 600 random seeds.

**Cost.** None.
