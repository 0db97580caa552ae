# A restarted coordinator would not lead while the shared folder gave errors

**Found by** an independent test of [the fix for a hung disk](34-hung-shared-disk-blocks-new-leader.md).

**How it showed.** Steps went on while the shared folder gave ESTALE, until the job's only coordinator was restarted.

**Cause.** A leader goes on without the folder if a member of its view is connected. A hang gave the agents time to call. An
error came at once, before any had.

**Fix.** If the ledger does not end in a halt, the folder is tried for 15 s, and the leader goes on once a member calls.

**Test.** `test_a_lone_coordinator_comes_back_while_the_folder_gives_errors`, in `tests/coordinator/test_disk_errors.py`.

**Cost.** The resume of a killed job takes that much longer to refuse an unreadable folder.
