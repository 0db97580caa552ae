# A backup in one of the job's former places took up the original's later steps

**Found by** an independent test of the operator's tools.

**How it showed.** A job ran in A, moved to B with its shared folder, and was backed up at step 20. The backup was
put at A, and resumed with `--until 25`. It ended at the original's step 50.

**Cause.** A job that returns to a folder which its ledger names takes up the steps of the folder that it leaves.
The backup's path made it look like such a return.

**Fix.** The launcher knows when the shared folder has come along with `--dir`, and then tells the coordinators
that the former folders are another run's.

**Test.** `test_a_backup_in_a_former_place_does_not_follow_its_original`, in
`tests/launcher/test_shared_folder.py`.

**Cost.** None.

**What is left (open).** Such a backup still follows its original if its very first start is also given a new,
empty `--checkpoint-dir`. It then logs that it takes up a history. No fix was built. The expected failure is in
`tests/open/test_mounts.py`.
