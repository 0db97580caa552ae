# A fault after an edit restored the old edition's data

**Found by** an independent test of saved state.

**How it showed.** An edit added a list, and one kill left it an item short.

**Cause.** The edit replayed past the stop's checkpoint, which stayed in force.

**Fix.** In a job with carried data, the first commit of an edit names the checkpoints that it has passed. Resumes and reruns pass over those, the one before is kept, and a new one is due at once. That costs one save. An edit that 0.5.0 accepted has no such record.

**Test.** `tests/postmortem/test_whole_checkpoints.py`, and the reproduction.
