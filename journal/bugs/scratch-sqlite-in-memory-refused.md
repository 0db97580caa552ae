# scratch-sqlite-in-memory-refused

Open. **Found by** an independent test, on real processes.

**How it shows.** A fork exits 2 if a scratch table in an SQLite database in memory is not committed. Commit it.

**Cause,** from reading. 22605db3 names an open transaction as unsaved. It stays, since such rows used to be lost.

**No fix was finished, and it has no test.** It was found just before the release.
