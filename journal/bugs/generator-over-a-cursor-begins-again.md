# A generator over an SQLite cursor begins again in a fork, and a resume can exit 4

Open. **Found by** an independent test of carried data, in which a job exited 0 with a wrong result.

**Cause.** The cursor's place lies in native code. It was not traced further.

**No fix was tried.** It was found just before the release.

**Test.** An expected failure in `tests/open/test_data_inside_libraries.py`.
