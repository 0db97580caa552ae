# A phase repeated tokens in longer windows with no remark

An independent test of records found it.

**Cause.** A match by path and size also needed equal windows.

**Fix.** Window and stride are left out of the comparison. `tests/data/test_grown_corpus.py` shows
it.

**Cost.** None. A corpus that is both copied and cut anew is still missed.
