# A library's object began afresh if only the program's own method named it

**Found by** an independent test of carried data.

**How it showed.** An object of the program's kept a `qmc.Halton`, and a frozen distribution with its own generator. Its method drew from them. A resume exited 0 with other draws.

**Cause.** A library's object counted only if the running code named one of its methods.

**Fix.** SciPy's sequences and frozen distributions have parts, wherever they are kept. For other libraries, `parts/reached.py` goes from the running code to the program's own objects, classes and functions, in any file. What their code names by way of `self`, a closure or a global counts as if the running code named it.

**Test.** `tests/state/test_data_behind_objects.py`, also on real processes, and `tests/state/test_native_data.py`.

**Cost.** Such objects are carried data. A worker walks up to 10,000 values once, when its loop begins.

**Attempts that failed.** A graph of networkx's and a tokenizer that were only read then refused a fork, and so did a model's configuration that only rank 0 had saved. So a `cached_property` is saved only along with another change. A tokenizer or a configuration of Transformers' that is found this way counts only if the code names a method that changes it.

An object that the code names only as an argument, a local variable or an item has [its own fix](library-object-by-another-name-restarts.md).
