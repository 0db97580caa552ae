# A resume or fork loses writes to the cells of a Polars table of over 16 MiB

Open. **Found by** an independent test of carried data, in which a job exited 0 with a wrong result.

**Cause.** Only smaller tables are read out and compared.

**No fix was tried.** It was found just before the release.

**Test.** An expected failure in `tests/open/test_data_inside_libraries.py`. It is skipped without Polars, as in CI.
