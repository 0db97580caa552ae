# A library's object begins afresh if only the program's own method names it

Narrowed. **Found by** an independent test of carried data.

**How it shows.** An object of the program's keeps a `qmc.Halton`, and a frozen distribution with its own generator. Its method draws from them. A resume exits 0 with other draws.

**Cause.** A library's object counts only if the running code names one of its methods.

**Fix.** SciPy's sequences and frozen distributions have parts, wherever they are kept.

**Cost.** They are carried data, as any random generator is.

**What is left.** Other libraries' objects in such a place. No fix has been tried for those.

**Test.** `tests/state/test_native_data.py`, and an expected failure in `tests/open/test_misjudged_data.py`.
