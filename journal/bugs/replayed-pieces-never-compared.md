# A replay's pieces were never compared

**Found by** an independent test of saved state.

**How it showed.** An edit that changed only the sharded state of the last step was taken. After a kill, nothing could reach the steps since.

**Cause.** No entry had the pieces' digests.

**Fix.** Each recorded state has one digest of all pieces, from the votes, at a cost of 9 bytes. States that 0.5.0 recorded have none, so the first resume after an upgrade is still unchecked.

**Test.** `tests/postmortem/test_whole_checkpoints.py`, and the reproduction.
