# A new rank trained without a history that had timings

**Found by** an independent test of carried data.

**How it showed.** Each rank kept records of an epoch and its seconds, and the step function chose its phase by them. After a resume on more workers, the job exited 0 with another model.

**Cause.** The timings made the lists differ, so the new rank got none.

**Fix.** It gets the lowest rank's copy of what passes change on every rank and the step function names, since a slot has one result on any rank. So it does of records with timings, if they differ only in floats.

**Cost, and what is left.** A rank's own floats beside those timings are copied too. The log names what was taken.

**Test.** `tests/state/test_hidden_attributes.py`.
