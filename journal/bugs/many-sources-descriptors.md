# A mixture kept one file open for each source

**Found by.** an independent test of the data connectors.

**How it showed.** With 1,100 sources, 1,100 files were open under a limit of 2,048, and the job
stopped under 1,024.

**Cause.** Each source's table stayed open outside its share of descriptors, and an evaluation took
a second quarter of the limit.

**Fix.** A table competes for its source's share like any file, and checking it needs no open
descriptor. An eighth of the quarter is kept for evaluations.

**Test.** `test_all_sources_and_readers_share_one_bound_on_open_files`, in
`tests/data/test_second_source.py`.

**Cost.** With more sources than descriptors, each read opens its table too. One read may still hold
up to 64 more files for a moment.
