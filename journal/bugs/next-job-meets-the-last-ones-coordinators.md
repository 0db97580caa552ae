# The next job on the same hosts met the last one's coordinators

**Found by** a rehearsal on 8 real machines, each of which ran `launch --dir A a.py; launch --dir B b.py` with one secret.

**How it showed.** Hosts without a coordinator left A about 5 s before the others. Their second launch asked A's leader, and took A's next run, 2, for its own.
B's coordinators knew only run 1, so those hosts exited 69, and B waited for them for ever.

Two worse cases were then found by reading, and reproduced.

- B's empty coordinators pass for wiped ones, so one of A's that is still up gives them A's ledger. B then stood at A's last step.
- A machine of pool B, whose standing coordinators had finished A, exited 0 with A's digest.

**Cause.** A job has no id until its first view, so a launch in an empty folder has none to compare. Only its addresses named the job.

**Fix.** A launched coordinator whose run has ended is *spent*. It talks to peers only on the connections that it already has, and tells another host's new launch only that its run has ended.
That launch starts no agent, and takes its number from the next leader. Commands such as `status` are answered as before. Standing coordinators are never spent, so a pool's machine
compares the job's id with the claims in its own folders before it reports an end.

**Not chosen.**

| Option | Why not |
| --- | --- |
| Let the launch take another number when the job's id changes | The ledger would still be copied |
| Close a spent coordinator's port | `status` and `stop` could not read the end while a host winds down |
| Have the launcher signal that the run has ended | It polls, so another host can be in the next job first |
| Name a job by its command or `--dir` | Hosts may differ in both, and a resume may change them |

**Cost.** A coordinator that restarts or reconnects after the halt no longer catches up, and does not count towards a spent one's majority. A host that has not heard the end by then reads it in the shared folder, or exits 69.

**Later.** `early-host-joins-the-job-before` names a run by its command after all. That replaced the look at the shared folder's claim.

**Tests.** `tests/launcher/test_sweep.py`. The one for pools with their own coordinators passed before the fix too.
