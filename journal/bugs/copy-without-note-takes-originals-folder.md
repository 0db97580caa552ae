# A copy whose `run.json` was deleted trained in its original's shared folder

**Found by** an independent test of the operator's tools.

**How it showed.** The copy committed an experiment to the original's history and exited 0. The original then exited 4.

**Cause.** A launcher knew a copy only by its note. With none, the coordinators took the ledger's last shared folder.

**Fix.** With no note, the launcher reads the ledger. If that has a shared folder, and its views put this folder's agents at another path, it exits 2 until `--checkpoint-dir` is given.

**Test.** `test_a_copy_with_no_note_leaves_its_originals_shared_folder_alone` in `tests/launcher/test_lost_work.py`, and the reproduction.

**Cost.** A folder that was moved and has lost its note must name its shared folder once. A copy at its original's path on another machine is not told apart.
