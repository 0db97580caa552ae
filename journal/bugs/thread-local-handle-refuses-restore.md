# A handle in a `threading.local` refused a fork

**Found by** an independent test of the fixes to carried data. No release had it.

**How it showed, and the cause.** [Each attribute had become a part](data-in-libraries-lost.md), and a connection cannot be saved.

**Fix.** A value with a `close` that is no iterator is left to each thread. A rank's own number in such an object still blocks a shrink.

**Test.** `tests/state/test_hidden_data.py`.
