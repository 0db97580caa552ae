# A former coordinator that kept its folder could not be a spare again

**Found by** an independent test of this round's epochs. No release had it.

**How it showed.** It had died with its seat, and was started as `--spare` with a list that it had never heard of. `replace-coordinator` exited 69 with "no spare coordinator calls".

**Cause.** An unknown list began a new epoch, which the running set took for a stranger's.

**Fix.** A spare begins no epoch. It calls with the list that it was given, and enters any set that follows from its ledger's.

**Test.** `test_a_former_coordinator_that_kept_its_folder_can_be_a_spare_again`.

**Cost.** None.
