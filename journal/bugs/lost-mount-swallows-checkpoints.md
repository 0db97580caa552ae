# Checkpoints went beneath a lost mount

- **Found by** an independent test of 0.5.0.
- **How it showed.** With the share unmounted for some seconds, a job exited 0 with neither `best` nor its last checkpoint.
- **Cause.** The agent looked for the run's token once. Each later save made the missing folder and claimed it anew.
- **Fix.** A process anchors the folder when it finds the token (`system/anchors.py`). Each write checks the anchor before and after. A check before the write alone would leave a gap.
- **Test.** `tests/storage/test_anchors.py`, `test_nothing_is_written_beneath_a_lost_mount`, which was written after the fix. The case that first showed it holds on real processes.
- **Cost.** Two more opens of the folder for each file that is written. It was not measured.
