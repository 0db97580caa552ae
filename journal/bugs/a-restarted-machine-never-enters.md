# A restarted machine never got the state, and the job hung at its end

**Found by** the CI at 33fa9d26, in `test_under_train_a_donor_a_newcomer_or_a_stand_in_dies[computing-machine]`.

**How it showed.** Two of three machines restarted within a second. One had the state at step 33, and the other never did. All 60 steps were committed, and the job then waited for it.

**Cause.** The logs had one donation for two askers, so the two formed a chain: the donor told the first to take the state from itself, and the second to take it from the first.
The second's request reached the first before the donor's word did. On that word a follower dropped whatever it had under the state's label, and so the request too.
The second would have asked again after `--machine-timeout`, which that test sets to 600 s. With the default it cost 10 s, so no seed of the simulator had failed.

**Fix.** The follower withdraws its old copy, and keeps the peers that wait for it (`Swarm.withdraw`). A shorter time-out would only have hidden this.

**Wrong guess.** The first suspect was an [entry](../entrants.md) that is overtaken. Neither machine was an entrant.

**Test.** `test_two_machines_that_restart_together_both_get_the_state` delays the donor's word by 10 ms, and its job stood still before the fix.
In every scenario the simulator now requires that a request for the state is met without a time-out, unless a fault strikes meanwhile (`tests/simulation/state_waits.py`).
