# A function under `functools.cache` was filled again at a resume

**Found by** an independent test of ordinary scripts. 0.5.0 has it too.

**How it showed.** A pass cached the weights at each epoch's start. A resume cached later ones, and ended in another model with exit 0.

**Cause.** The search did not see into the cache.

**Fix.** A cache that has been filled since the loop began is carried data, if its function reads the state, other carried data, a variable of the loop or a global random generator. One with no limit is restored. One with a `maxsize` lies in C, and is named as unsaved. Any other cache is left alone, so a loader costs nothing.

**Test.** `tests/state/test_hidden_data.py`.

**Cost, and what is left.** A pure function that a pass calls counts too if it names the state, as for a length. With a `maxsize`, its long job cannot resume. What a function reaches only through an argument, such as `self`, is still [unseen](unseen-data-lost-at-resume.md).
