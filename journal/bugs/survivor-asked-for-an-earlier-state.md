# A survivor was asked for a state that it had left behind (fixed before any release)

**How it showed.** Seed 3 of the simulator's `keepers`: a worker at step 33 was told to give the state of step 30.

**Cause.** The others were replaying to match that survivor's passes, under `balance`. A follower asked its machine for the state, and the survivor was the only trusted worker there.

**Fix.** A worker that is ahead of its machine supplies no follower.

**Test.** `ask_a_survivor_for_an_earlier_state`, in `tests/simulation/test_former_seeds.py`.
