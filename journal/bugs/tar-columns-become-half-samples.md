# Images and labels in two folders of tars became half samples

An independent test of records found it.

**Cause.** Nothing compared archives with each other.

**Fix.** Archives whose first 32 members share a key and no extension need a choice.
`tests/data/test_tar_columns.py` shows it.

**Cost.** One more read of each archive's start. Columns in different orders can be missed.
