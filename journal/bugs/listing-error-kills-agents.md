# An error in listing the checkpoint folder killed every agent

**Found by** an independent test of the ledger and the disks.

**How it showed.** Listing the `--checkpoint-dir` gave ESTALE for 20 s. Within 5 s every agent had exited 1, and
the run ended with "keeps dying", though no checkpoint was due.

**Cause.** The agent listed the folder outside any handler. `Path.glob` raises some errors and hides others, and
for a store all were hidden.

**Fix.** A listing raises `DataError` for every error but a missing folder. The agent then reports no files, and
says why in its heartbeat. Steps go on. A recovery that finds no checkpoint waits while a machine reports such
trouble, and `status` names it.

**Test.** `test_a_folder_that_cannot_be_listed_ends_no_agent_and_is_not_taken_for_empty`, in
`tests/coordinator/test_disk_errors.py`.

**Cost.** A job whose checkpoints cannot be read at all now waits for the disk, where it replayed from step 0.
