# A job with another output gets the old output's cached path

Open. **Found by** listing what the fix of [`cached-path-sends-fork-to-parents-folder`](cached-path-sends-fork-to-parents-folder.md) had left.

**How it shows.** A pass caches `path = OUT + '/model'`. A resume with another `OUT` gets the old path, with no error. So does a fork, if a test with `<` or `%` guards the assignment.

**Cause.** `made_texts.py` checks only forks, and only texts that the source may set once.

**Why it is open.** A wider check would refuse a resume whose output is named by the time, and a fork that remembers its best model's path.

**Test.** An expected failure in `tests/open/test_misjudged_data.py`. It passes for a fork whose test is `path is None` or `n == 0`.
