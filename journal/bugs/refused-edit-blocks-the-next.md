# One refused edit blocked the next

**Found by** an independent test of saved state.

**How it showed.** After a refusal, a sound edit had to replay from step 0, and exited 4.

**Cause.** The refusal counted against every program but the proven one.

**Fix.** A failed run refutes only its own program.

**Test.** `tests/postmortem/test_whole_checkpoints.py`, and the reproduction.
