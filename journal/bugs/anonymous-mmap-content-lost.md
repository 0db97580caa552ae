# What a pass writes to an anonymous `mmap` is zero again after a resume or fork

Open. **Found by** an independent test of carried data, in which a job exited 0 with a wrong result.

**Cause.** It was not traced.

**No fix was tried.** It was found just before the release.

**Test.** An expected failure in `tests/open/test_data_inside_libraries.py`.
