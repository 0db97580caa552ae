# An upgraded job lost its carried data at its first fault

**Found by** an independent test of saved state.

**How it showed.** A job of 0.4.0 rebuilt its list, and after one kill wrote 30 of 60 losses.

**Cause.** It restored 0.4.0's checkpoint, which has no carried data.

**Fix.** An upgrade outdates checkpoints [as an edit does](edit-keeps-old-editions-checkpoint.md), at the same cost.

**Test.** `test_a_fault_after_an_upgrade_passes_over_the_checkpoint_that_has_no_carried_data`, and the reproduction.
