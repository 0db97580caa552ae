# A history in `np.empty` keeps a job from shrinking

Open. **Found by** following a lead of an independent test.

**How it shows.** Every rank writes the same losses into `np.empty(steps)`. A resume on fewer workers exits 2, and names that array as a rank's own data. With `np.zeros` it finishes.

**Cause.** Ranks are compared by a digest of the whole array, and its unwritten part differs between processes.

**Why it is open.** No fix was built. To compare only what passes have changed takes a copy of every array from before the loop, and misses a write of the value that was there.
To make `np.empty` give zeros would replace a function that compilers such as numba know by its identity.

**Test.** An expected failure in `tests/open/test_shrinks.py`.
