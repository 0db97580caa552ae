# `verify` passed a stopped job whose shared folder had lost its history

**Found by** an independent test of the operator's tools.

**How it showed.** "copies ok" and exit 0, though the resume exits 2.

**Cause.** An empty shared copy was passed over, and a short one was taken to lag.

**Fix.** A stop or a finish waits until that copy has every commit. So after one, `copies` fails if it lacks any.
At other times an empty copy is named. Another folder given by `--checkpoint-dir` may be a backup, and may still lag.

**Test.** `test_the_shared_history_of_a_stopped_job_must_have_every_commit` in `tests/postmortem/test_verify.py`.

**Cost.** None.
