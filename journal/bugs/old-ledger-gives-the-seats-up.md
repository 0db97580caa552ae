# An old ledger made a launch give up seats that it could have filled

**Found by** seed 739 of the simulator's `launches`. No release had it.

**How it showed.** All three hosts of the last set were listed, one with an old disk. The launch began a new epoch on its first hosts instead, and was refused for lack of ledgers.

**Cause.** A coordinator in a later epoch whose ledger names the last set was taken for a machine with a new address. An old ledger that has only heard of that set looks the same.

**Fix.** Only a ledger that is within one entry of the longest can give the set up.

**Test.** `test_an_old_ledger_that_has_left_the_last_set_does_not_take_the_others_along`, in `tests/simulation/test_launch_seeds.py`.
