# A second stop before the job's first view made every host exit 1

**Found by** an independent test of the fix for `first-start-without-share`, which had brought it.

**How it showed.** A host was missing, so the job never began. After it was stopped twice, each `launch` waited 65
s and blamed a missing mount.

**Cause.** A job that has not begun writes nothing to the shared folder, though its ledger has the halts.

**Fix.** That of `folder-moved-after-stop-exits-1`: such a job has no id, and so no claim.

**Since then.** [The run's token](../runs.md) has replaced that check after the halt, and its unit test went with it.
