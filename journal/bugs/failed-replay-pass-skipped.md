# A replayed pass that failed on a new rank was skipped (open)

**Found by** the simulator, in seed 42095266 of `job`. It has not been shown on real processes.

**How it shows.** Six ranks ran five steps. After an outage and several bad links, seven replayed from step 0, and rank 6 failed in the first pass. The next
view began from the checkpoint of step 1, and did not list that pass as cut short. The failure itself was logged, and the six first ranks had ended that pass.

**Cause.** By the trace alone: a recovery takes the newest checkpoint in reach, and no longer asks which pass failed.

**Not fixed, and no fix was tried.**

**Test.** That seed is an expected failure in `tests/open/test_remainders.py`.
