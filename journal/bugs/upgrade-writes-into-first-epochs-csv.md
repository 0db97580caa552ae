# An upgraded job could write into the first epoch's CSV

**Found by** an independent test of upgrades, as a lead.

**How it showed.** A checkpoint of 0.5.0 had the count that decides when a `csv.writer` is made, but not the writer. It was restored, and nothing was named.

**Cause.** `older.py` excused every sink.

**Fix.** A writer whose making carried data decides is named, as in a checkpoint of this version.

**Test.** `test_a_writer_is_named_if_carried_data_says_when_it_is_made`.

**Cost, and what is left.** Such a job needs `--recover origin` or `lossy`.
