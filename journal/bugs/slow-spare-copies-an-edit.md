# A spare that starts slowly copies an edit

**Open.** It costs the spare, and no value.

**Found by** an independent reading of two tests that had gained a wait after they failed under load.

**How it showed.** `status` listed a spare, and a module of the program was then edited. When the spare was called, it ran the edited module, and was turned away.

**Cause.** The template copies the modules, and the agent is heard before its template runs.

**No fix was built.** The copy needs the program's `sys.path`, so the agent would have to wait for its template, which can hang on a mount. With a limit on that wait, the gap stays.

**Test.** `tests/open/test_late_copies.py` holds one machine's template until after the edit. Its control, with no edit, passes.
