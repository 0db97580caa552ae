# strangers-names-of-globals-and-loggers

Open. **Found by** an independent test, on real processes.

**How it shows.** A stranger can choose a logger's name and level, and the name of a global that begins with `(loops)`.

**Cause,** from reading. Both are allowed by a prefix.

**No fix was finished, and it has no test.** It was found just before the release.
