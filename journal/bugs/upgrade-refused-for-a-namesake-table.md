# upgrade-refused-for-a-namesake-table

Open. **Found by** an independent test, on real processes.

**How it shows.** A long job of 0.5.0 exits 2 if a function writes to a local table with the name of a global one. Give `--recover origin`.

**Cause,** from reading. a3fd976c matches names, and ignores scope. It stays, since a filled table used to begin empty.

**No fix was finished, and it has no test.** It was found just before the release.
