# A variable that lives within one pass was called carried (fixed in part)

**Found by** an independent test of ordinary programs.

**How it showed.** `if due: val = ...`, and then `if due and val < best`. Each resume of a long job exited 2 and named `val`.
So did a temporary with the name of a function's own variable that a generator expression uses.

**Cause.** The search for a read before a write took every branch both ways. And a function's cell variables counted as reads of the caller's.

**Fix.** The search follows the value of one flag at a time: a variable that holds a bool, and that no inner function sets. Cell variables are left out.

**Test.** "set and read under one flag" and the cases after it, in `tests/state/test_carried.py`.

**Cost.** One more walk of the code for each flag and variable, which is cached.

**What is left.** A condition that is written out twice, a variable that only an inner loop sets, and a layer's `cached_property`. Nothing was built for them.
An expression may change between its two uses and a loop may run no times, so excusing those could lose data in silence. It has an expected failure in `tests/open/test_silent_results.py`.
