# A NaN in some types of float was not logged

**Found by** an independent test of the Python interface.

**How it showed.** A complex128 array of the state turned NaN, and the log said nothing.

**Cause.** The native scan finds NaNs only in five types, and took all others for bytes.

**Fix.** NumPy searches the arrays of every other type of float on the CPU, and complex scalars are looked at too.

**Test.** `test_a_nan_is_found_and_an_infinity_is_not_one` and `test_a_nan_of_eight_bits_is_found`, in
`tests/interface/test_state_digest.py`, and `test_a_complex_nan_is_named`, in `tests/state/test_odd_values.py`.

**Cost.** One more reading of such an array at every check. On a GPU they are still not searched.
