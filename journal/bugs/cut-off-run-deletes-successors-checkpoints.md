# A run that was cut off from the store deleted its successor's checkpoints

**Found by** independent tests of the core and of the operator's tools, each by itself.

**How it showed.** A job lost its way to S3 and went on. It was taken for dead and started elsewhere, where it
stopped with checkpoints. When the first run's link came back, its agents deleted all of those, and it then exited
2 saying that nothing was changed.

**Cause.** A file that no entry named was deleted once the job had passed its step. Both runs had one job id, and
the rule that waits for the shared history covered only files that an entry had released.

**Fix.** The leader notes how long the ledger was when each agent first listed each file. The file may go only once
the shared history is longer than that. That save held the lease and found the copy to be this ledger's, after the
file had appeared, so no other run can have made it. The rule is the same for released files, which a successor may
have written again.

**Test.** `test_a_run_that_was_overtaken_deletes_none_of_its_successors_checkpoints`, in
`tests/launcher/test_shared_folder.py`.

**Cost.** A stray file goes one entry later, or with a shared folder a second later. One that is first listed after
the job's last entry stays until the next run.

**What failed.** The test's first form passed without the fix, since the old run met the divergence before it
listed the folder. It now waits for two listings. Letting an agent delete only what it had written itself was
rejected without a trial: a killed agent's files would stay for ever.
