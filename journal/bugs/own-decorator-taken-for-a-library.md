# The program's own decorator is taken for a library's call (fixed)

**Found by** an independent test of [lost effects](unseen-data-lost-at-resume.md), which brought it.

**How it shows.** A carried counter or best loss decides whether a pass calls a function under the program's own decorator, such as one for rank 0 or for timing.
The job names "the effect of `f()`", though no library is called. Once it has run for a minute, each resume, fork and lost worker exits 2. No result is wrong.
`cls()` in a class method does the same, and so does a function that comes through `**keywords`. A decorator that nothing used did too, where its wrapper had the name of a dict's key.

**Cause.** `effects/calls.py` finds no value for the wrapper's free variable, and counts an unknown callee as a library's.

**Fix.** A decorated function flows into its decorator's first argument. `cls` stands for the class around it and its subclasses, since a subclass's `__init__` may make the call.
A constant key of `**keywords` stands for what callers give by that name.

**Test.** `tests/state/test_guarded_output.py` has each shape twice: around `print`, and around `srand`.
