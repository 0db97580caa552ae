# A backup in one of the job's former places took up the original's later steps

**Found by** an independent test of the operator's tools.

**How it showed.** A job ran in A, moved to B with its shared folder, and was backed up at step 20. The backup was
put at A, and resumed with `--until 25`. It ended at the original's step 50.

**Cause.** A job that returns to a folder which its ledger names takes up the steps of the folder that it leaves.
The backup's path made it look like such a return.

**A first fix, which fell short.** The launcher judged by paths whether the shared folder had come along with `--dir`. The backup still followed its
original if its first start had a new, empty `--checkpoint-dir`.

**Fix.** No start takes up steps from a folder that it was not given. If the former folder is ahead, and the given one lacks the job's last history, it exits 2
until the user gives that folder or [`samestep adopt`](../runs.md).

**Tests.** `test_a_backup_in_a_former_place_does_not_follow_its_original`, in `tests/launcher/test_shared_folder.py`, and
`test_a_backup_in_a_former_place_that_gets_a_new_folder_does_not_follow_its_original`, in `test_adopt.py`.

**Cost.** One more command for such a backup.
