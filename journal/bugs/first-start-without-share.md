# A new job whose leader lacked the mount confirmed a stop that the share never got

**Found by** an independent test of the ledger and the hosts.

**How it showed.** On the leader's host, `--checkpoint-dir` was an empty local folder. All three hosts exited 75.
The real share had checkpoints and no history, so a resume on empty disks exited 2.

**Cause.** The guards of `unmounted-share-swallows-stop` need a history that exists already.

**A first fix, which fell short.** After a good halt, each host looked for the whole history at the leader's path. The leader's own host found its false copy and
exited 75, and so did `samestep stop`. A job that was killed was never checked.

**Fix.** Every host reads [the run's token](../runs.md) back before the first step. If one does not find it, all exit 2 with nothing committed. So nobody needs
to know which folder is the share.

**Tests.** `test_a_new_job_commits_nothing_if_the_leaders_share_is_not_mounted` and `test_a_share_that_is_unmounted_under_the_leader_is_not_written_again`, in
`tests/launcher/test_shared_folder.py`.

**Cost.** One small read for each agent, and one at each save of the history. A host that lacks the token waits 65 s first, since a file server's client may show an old listing.
