# `verify` passed an interrupted launch that had lost every checkpoint

**Found by.** An independent test of suspected bugs in the operator's tools.

**How it showed.** After SIGINT or SIGKILL of `launch`, and the loss of all files, `verify` said
`checkpoints ok` and exited 0. `status` said `unavailable` for good.

**Cause.** `run.json` says that a launch runs until it halts, and a missing file was excused in any
job that might be running.

**Fix.** `verify` no longer asks whether the job runs. If a promised file is absent, it reads the
ledger again, and the file is lost unless an entry has released it since. Where other hosts may hold
the files and none is here, the check is `unchecked`. `status` and `stop` take a launch for
interrupted if no launcher holds its folder and every coordinator's host refuses the connection.

**Test.** `test_verify_fails_an_interrupted_launch_that_has_lost_its_checkpoints`, in
`tests/postmortem/test_verdicts.py`.

**Cost.** A second reading of the ledger when a file is absent. `status` still waits out its
time-out before it says `interrupted`.

**What failed.** Asking the coordinator's own lock would have been less code. But it is free while a
coordinator restarts, says nothing of the other hosts, and does not help `verify` on the shared
folder.
