# A whole missing part or folder drew no remark

An independent test of records found it.

**Cause.** A file counted only in the series of its last varying number, and a folder's total was
ignored.

**Fix.** Each earlier number is a series of groups of files. `tests/data/test_series.py` shows it.

**Cost.** More remarks on subsets.
