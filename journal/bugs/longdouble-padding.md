# Equal arrays of `np.longdouble` were said to differ

**Found by** an independent test of the Python interface.

**How it showed.** Two workers summed into such an array, and the job exited 4 at its first comparison.

**Cause.** An x87 number fills 10 of its 16 bytes, NumPy leaves the rest as it found them, and all 16 were digested
and saved.

**Fix.** The padding is cleared in a copy before the bytes are digested or saved, for scalars too.

**Test.** `test_the_padding_of_long_floats_is_neither_compared_nor_saved`, in `tests/state/test_odd_values.py`.

**Cost.** A copy of each such array at every check.
