# A best score from an unlisted library refused a resume

**Found by** an independent test of carried data.

**How it showed.** A carried counter decided when `scores.corpus_bleu()` was called, and the result went into `best`. A long job exited 2 at its resume.

**Cause.** An unknown library's call passed only if its result ended in output. The program's source does not tell it from `x = [c.srand(7)]`.

**Fix.** The library's source does. `library_code.py` passes a Python function that reads only plain globals, stores nothing, and calls only arithmetic and other such functions.

**Cost, and what is left.** A score that makes objects, calls C or uses another module is still refused, and most large libraries do. Put its call in a function with `samestep_scratch = True`.

**Test.** `tests/state/test_library_code.py`.
`tests/open/test_misjudged_data.py` has an expected failure for a score that makes an object.

**Why the rest is open.** Only more reading of a library's source could excuse such a call, and a mistake there would cost a value. That was not tried.
