# A leader whose share was not mounted confirmed a stop that the shared folder never got

**Found by** an independent test of the ledger and the disks.

**How it showed.** A host was launched again with an empty mount point in place of the share, and later led. It wrote the history to its local disk, and confirmed a stop at step 169.
The real folder had 30 steps, and its checkpoints had been pruned.

**Cause.** A folder that is given is trusted, and a missing history is written again.

**Fix.** `launch` exits 2 if it finds neither a claim nor a history's folder there, although its own ledger has commits and names that folder, or the leader has a history at that path.
A folder that was deleted on purpose looks the same, so the message says to make `history` in it.

**Not chosen.** Refusing in the leader, which would also refuse a new job whose first leader died before its first write. Comparing each host's view with the leader's in both
directions was built, and failed: a leader without the mount has written its false copy before anyone can ask.

**Test.** `test_a_host_whose_share_is_not_mounted_takes_no_part`, in `tests/launcher/test_shared_folder.py`.

**Cost.** That one `mkdir` after a deletion. A share that hangs delays a host's agent by 10 s. `run` and roles that are started by hand are not checked. `first-start-without-share.md` has the check at the job's end.
