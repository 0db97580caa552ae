# 0.4.0 pruned a pool's folder

- **Found by** an independent test of 0.5.0.
- **How it showed.** The old command of 0.4.0 went on from its own last step, and deleted the pool's kept checkpoints.
- **Cause.** 0.4.0 passes over the files of a pool's sets.
- **Fix.** Forming a set leaves a file in `history/` whose format number earlier releases refuse. A folder of 0.5.0 gets it with its next set.
- **Test.** `tests/storage/test_anchors.py`, `test_a_pools_history_keeps_a_format_that_earlier_releases_refuse`, which was written after the fix. The case that first showed it holds on real processes.
- **Cost.** One small file.
