# `verify` failed the shared folder of a running job

**Found by.** An independent test of the operator's tools.

**How it showed.** With a new `best` at every step, it soon said that the newest checkpoint was
missing.

**Cause.** It took a shared folder for a job that is over. The file was pruned after the history had
been read.

**Fix.** That of `verify-after-interrupted-launch.md`: the ledger is read again, and a file that it
has released since is not lost.

**Test.** `test_a_checkpoint_that_is_released_while_verify_reads_is_not_lost`, in
`tests/postmortem/test_verdicts.py`.

**Cost.** None.
