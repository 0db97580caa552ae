# A rerun of a job that 0.5.0 finished emptied its export

**Found by** an independent test of upgrades. An export went from 20 rows to none, with exit 0.

**Cause.** The leader judges what an older checkpoint lacks at a vote, and a finished job has none.

**Fix.** The leader tells the worker when it ends on such a checkpoint, and the worker refuses before the loop ends.

**Cost.** That rerun needs `--recover origin`.

**Test.** `tests/postmortem/test_reruns_of_older_data.py`, which failed before. The script that first showed it now exits 2, and keeps its 20 rows. The fix has had no independent test.
