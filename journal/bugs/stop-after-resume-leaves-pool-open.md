# `stop` exits 0 on a pool that has been resumed and has no machine yet, and the next machine trains on.

**Open.** An independent test of the operator's tools found it in 0.5.0. No fix has been tried.

Class: lesser. Takes: plain use. Promise: 94, 97, 105; docs/cluster.md: "`stop` ends the open run, even if no agent has called yet". Repeats: 3 of 3.

Trigger: with the pool's own coordinators, stop, `samestep resume --checkpoint-dir ck`, and then `samestep stop --dir` on a host's folder or on `ck`. A machine then comes.

Expected: it exits 75, or `stop` exits 2.

Came: both stops exit 0 with the old halt, and the machine takes the job from step 10 to its `--until`.

Cause (read): `resume` only writes `samestep.resume-H` (`pool_sets.ask_to_resume`). `Target._stop` and `Target.status` in client.py never look at that mark.

Control: with no `resume`, the machine exits 75 and commits nothing. It is in the check.

Its script is in [`checks.patch`](../unfinished/checks.patch). It has no expected failure in `tests/` yet.
