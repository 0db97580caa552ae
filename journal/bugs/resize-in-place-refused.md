# `ndarray.resize` failed on an array of the state

**Found by.** An independent test of the Python interface.

**How it showed.** With a variable that referred to the array at `join`,
`state["history"].resize(n, refcheck=False)` raised `ValueError`, with no fault.

**Cause.** samestep followed that array's memory by a weak reference, and NumPy will not resize an
array that has one.

**Fix.** An array that owns its memory is held by a plain reference, which is dropped once it is the
last. That alone would leave a restarted worker's variable on the old array. So the snapshot records
which arrays were resized, and a restore resizes them in place too.

**Test.** `an_array_grows_in_place` in `tests/state/test_shared_memory.py`, restored at every step.

**Cost.** A first array that the program drops is freed at the end of that pass, and not at once.
