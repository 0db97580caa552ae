# One paused rank hung a job at a named checkpoint

**Found by** an independent test of the cluster under load and faults.

**How it showed.** A rank was paused after its body had returned, at a step with a named or `--keep-every` checkpoint. The job of one
machine waited for that checkpoint for good, though another rank had the same state.

**Cause.** Such a checkpoint is asked for after all have voted, and the leader then turned every deadline off.

**Fix.** Only the rule for a job in which all ranks are idle is off while it saves. A donor is late like any other rank, the retry asks
a rank that waits, and `status` names the donor.

**Test.** `test_a_donor_that_hangs_does_not_hold_up_a_named_checkpoint`.

**Cost.** Copying the state for a named checkpoint now has a deadline, as it had for a periodic one.
