# A cached function that reads the state is filled anew after a resume (a limit)

**What remains is a limit of the contract, and is not fixed.** The program breaks rule 1, and a cache that reads the state looks like a pure one. [The manual](../../docs/determinism.md#breaches-that-no-check-sees) states it, and its test stays.

**Found by** an independent test of ordinary scripts. 0.5.0 has it too.

**How it shows.** A function under `functools.cache` returns the weights at each epoch's start. A resume or a fork within an epoch exits 0 with other weights. The program breaks the first rule.

**Cause.** The cache lies in C, and the search does not enter it.

**An attempt that failed.** 405d4392 saved the cache of any function whose source names changing data, and named one with a `maxsize` as unsaved. An independent test showed that this harms programs which keep the rules:

- A pure function that names `state` only for a length had its parent's results in a fork. So a new `--lr`, or an edit of the function, was ignored with exit 0.
- A printed count of parameters under `lru_cache` made one kill end a long job. A call with a keyword refused a fork.
- A cache that is cleared and refilled, or that calls another, was still missed.

That is worse than the bug, so it was taken back.

**Test.** An expected failure in `tests/open/test_cached_functions.py`.
