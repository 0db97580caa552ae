# A new worker trained on an edited file that lay far from the program

**Found by** an independent test of the gaps that the journal and the manual had listed.

**How it showed.** pyarrow read `$DATA/labels.parquet` before `join`. After an edit and a kill, the job exited 0 with mixed sums.

**Cause.** A library's read of a far file counted only if the source or an argument spelled its folder.

**Fix.** A binary or large file, or a table of text, counts wherever it lies. The spelling is needed only where libraries keep files that are meant to change: hidden and system folders, SQLite's databases and Kerberos tickets.

**Test.** `test_nor_if_nothing_spells_its_path` in `tests/worker/test_native_inputs.py`.

**Cost.** A start digests more files. If another program rewrites one of them, the next new worker stops the job by name.

**What is left.** Another small text that a library reads far away may be a credential, so its edit [restarts all workers](small-input-edited-unseen.md) and stops nothing.
