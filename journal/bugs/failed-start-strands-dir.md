# A start that did nothing cut its `--dir` off from the job

**Found by** an independent test of [an earlier fix](refused-job-spoils-shared-history.md), which caused it.

**How it showed.** A stopped job failed to start on its hosts, for a missing module, and went on elsewhere. When one of
the first hosts came back, `launch` exited 2 with "have diverged".

**Cause.** The failed run's view and halt are in its ledger and no longer in the shared history, so the two differ.

**Fix.** `run` and `launch` move such a ledger to `outdated-*`, if the shared history has all of it up to its last commit,
checkpoint or end, and goes on otherwise. That also covers a lost leader's last entry, which no majority had. The reading tools follow the shared history from such a folder too, and exit 2
only if it has commits that the job went on without. Leaving those entries out of the coordinators' comparison
would also have meant dropping committed entries in an election.

**Test.** `test_a_host_on_which_a_start_failed_can_run_the_job_again` in `tests/launcher/test_histories.py`, and
`test_a_folder_that_the_job_has_left_never_gives_an_older_model`.

**Cost.** With a shared folder, the launcher reads its ledgers at each start. A bare coordinator's folder must be emptied by hand.
