# torch was not seeded in the part that imported it

**Found by.** An independent test of the Python interface.

**How it showed.** `prepare` imported torch when it was first called, and drew from it. Two runs
ended with 56132.22 and 56132.79.

**Cause.** torch was seeded only if it had been imported before the part began.

**Fix.** While torch is missing, a finder waits for its import, and then seeds it from the seed in
force. It also puts back whatever the import drew from Python and NumPy. Importing torch ahead was
no option, since samestep never imports it for a program that does not.

**Test.** `test_torch_is_seeded_whenever_it_is_imported`, in `tests/interface/test_draws.py`. It
imports in `prepare`, in the function, in the pass and in an evaluation.

**Cost.** None.
