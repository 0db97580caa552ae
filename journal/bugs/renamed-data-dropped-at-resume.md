# An edit that renamed or moved carried data dropped it (fixed)

**Found by** an independent test on real processes. It came with the saving of carried data.

**How it showed.** A stopped script had a counter renamed, or was wrapped in `main()`. The resume exited 0 with a weight of 15 for 115. 0.4.0 gave 115.

**Cause.** Data is saved by its path. What had no place was dropped with a remark, or was set under its old name, which nothing read.

**Fix.** The data records a digest of the program, and whether each part was there when the loop began. After an edit, a rank's own data with no place is
lost, so the job exits 2 and names it. That also stops a script from which a list was removed, until the user chooses, since nothing tells a removal from a new name.

**Tests.** Those with `renamed` in their names, in `tests/state/test_restored_data.py` and `tests/interface/test_carried_data.py`.
