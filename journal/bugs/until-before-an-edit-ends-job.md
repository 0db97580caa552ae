# One `--until` before an edit ended a sound job

**Found by** an independent test of saved state.

**How it showed.** It exited 4, and so did every later resume.

**Cause.** Its failure made each resume replay from step 0, which no one edition could.

**Fix.** A run that was to end below the cursor refutes nothing. That `--until` itself still exits 4.

**Test.** `tests/postmortem/test_whole_checkpoints.py`, and the reproduction.
