# `Order` gave other ids for a NumPy step number

**Found by.** an independent test of situations from public bug reports.

**How it showed.** `numpy.int32(600_000)` gave other ids than the same Python integer, or an
OverflowError.

**Cause.** The argument was checked, and the unconverted value was then multiplied in 32 bits.

**Fix.** Every method of `Order`, and `Manifest.place`, goes on with the converted value: steps,
ranks, slots, epochs and record ids.

**Test.** `test_numpy_integers_give_what_pythons_do`, in `tests/data/test_order.py`.

**Cost.** None.
