# A resume or fork lost writes to the cells of a Polars table of over 16 MiB

**Found by** an independent test of carried data, in which a job exited 0 with a wrong result.

**Cause.** Of a larger table, or one with a column of objects, only the shape was compared.

**Fix.** Such a table is compared as a large one of pandas' is, by a digest of all its cells. It is copied for that in slices of 16 MiB. A changed one is saved, or is named as unsaved if it has a column of objects.

**Test.** `tests/state/test_data_behind_objects.py`, also on real processes. CI installs Polars.

**Cost.** Each checkpoint reads each such table, and holds all of one that has changed.
