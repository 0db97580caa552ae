# A damaged checkpoint was never deleted

**Found by** `test_every_kept_checkpoint_is_right_and_no_orphan_stays`, in one of three runs of CI.

**Cause.** An agent stops listing a checkpoint that it has found damaged, and the leader orders only listed ones deleted. In that run all four agents had met
the damage, so the listing and its blocks stayed for 1,600 steps after the ledger had released them. Our first guess, that `--keep-older` had kept it, was wrong.

**Fix.** An agent lists it again once the leader no longer counts it as needed. The usual proof then deletes it.

**Test.** `test_a_checkpoint_that_every_machine_has_found_damaged_goes_in_its_turn`, which failed before the fix.
