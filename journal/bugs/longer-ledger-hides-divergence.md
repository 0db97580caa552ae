# A longer local ledger was read as the job's, though the job had gone on elsewhere

**Found by** reading, in an independent test of the operator's tools, and then reproduced.

**How it showed.** A job went on from a shared history that lacked its last steps. Until it had more entries than the old
ledger, `status` and `load_state` on the old `--dir` gave the abandoned steps. After that they said "diverged".

**Cause.** `RunFiles.payloads` compared the two only if the shared copy was the longer.

**Fix.** It always compares the digests in the names of the shared files with the ledger's.

**Test.** `test_a_longer_ledger_does_not_hide_that_the_job_went_on_elsewhere`, in `tests/launcher/test_former_hosts.py`.

**Cost.** A reader of a job with a shared folder goes through the ledger once more.
