# A variable that lives within one pass was called carried

**Found by** an independent test of ordinary programs.

**How it showed.** `if due: val = ...`, and then `if due and val < best`. Each resume of a long job exited 2 and named `val`.
So did a temporary with the name of a function's own variable that a generator expression uses.

**Cause.** The search for a read before a write took every branch both ways. And a function's cell variables counted as reads of the caller's.

**Fix.** The search follows the value of one flag at a time: a variable that holds a bool, and that no inner function sets. Cell variables are left out.

**Test.** "set and read under one flag" and the cases after it, in `tests/state/test_carried.py`.

**Cost.** One more walk of the code for each flag and variable, which is cached.

**The rest.** That left a condition that is written out twice, a variable that only an inner loop sets, and a `cached_property`. Excusing those could lose
data in silence, so they are still found. But what is found is now [saved and restored](../saving-carried-data.md), and stops nothing.
The tests are "under one condition twice" and "a cached property", in `tests/state/test_restored_data.py`.
