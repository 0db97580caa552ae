# A job of 0.3.0 that is upgraded and moved to another shared folder at once leaves its checkpoints behind (open)

**Found by** an independent test of the fix of `new-shared-folder-strands-checkpoints.md`.

**How it shows.** 0.3.0 stops a job with `--checkpoint-dir A`, and its first resume after the upgrade gives `--checkpoint-dir B`.
Nothing is copied. The job replays from step 0, and `verify` then misses the checkpoint of step 0. The files stay in A.

**Cause.** The former folders are taken from the ledger's views, in which 0.3.0 did not record them (`coordinator/shared_history.py`).

**Not fixed.** No fix has been tried. The launcher could pass on the folder that `run.json` names before it overwrites that.

**Test.** An expected failure in `tests/open/test_upgrades.py`.
