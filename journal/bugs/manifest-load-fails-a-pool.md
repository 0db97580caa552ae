# `Manifest.load` on a lost mount fails a pool

Open. **Found by** listing what the fix of [`unreadable-corpus-fails-a-pool`](unreadable-corpus-fails-a-pool.md) had left.

**How it shows.** A pool waits for its corpus, and its worker is killed. The next one calls `Manifest.load`, and the pool exits 1.

**Cause.** A new worker waits only for the paths that `join` is given.

**Why it is open.** That call may be a probe for an optional file, so it cannot wait.

**Test.** An expected failure in `tests/open/test_corpora.py`. It passes if `join` is given the path.
