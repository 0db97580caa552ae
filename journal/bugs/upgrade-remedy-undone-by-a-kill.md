# A kill undid the replay after an upgrade

**Found by** an independent test of upgrades.

**How it showed.** A run under `--recover origin` rebuilt a list of DataFrames, and was killed. The next resume restored 0.5.0's checkpoint, and exited 0 with 40 of 70 rows.

**Cause.** No new checkpoint had been saved, and the old one passed for whole.

**Fix.** That checkpoint [is now refused](releases-partial-checkpoint-trusted.md).

**Cost, and what is left.** The replay must be asked for again, until a checkpoint has been saved.

**Test.** `tests/state/test_older_carried_data.py`.
