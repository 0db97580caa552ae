# A new job whose leader lacked the mount confirmed a stop that the share never got (fixed in part)

**Found by** an independent test of the ledger and the hosts.

**How it showed.** On the leader's host, `--checkpoint-dir` was an empty local folder. All three hosts exited 75.
The real share had checkpoints and no history, so a resume on empty disks exited 2.

**Cause.** The guards of `unmounted-share-swallows-stop` need a history that exists already.

**Fix.** After a good halt, each host of `launch` looks for the whole history at the leader's path. If it does not
find it, it exits 1, and says to keep `--dir`. That also covers a share that is unmounted under a running host.

**Test.** `test_a_new_job_does_not_stop_well_if_the_leaders_share_is_not_mounted`, in
`tests/launcher/test_shared_folder.py`.

**Cost.** One listing for each host at the end. A host that finds too little waits 65 s first, since a file
server's client may show an old listing.

**What is left (open).** The leader's own host finds its false copy and exits 75, and so does `samestep stop`. A job that is killed is never
checked. Neither host can tell which of the two folders is the share, so a check during the job would end the sound hosts, and was not built.
It has an expected failure in `tests/open/test_mounts.py`.
