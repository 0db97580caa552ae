# `np.seterr(all="raise")` made `train` crash on a subnormal gradient

**Found by** an independent test of ordinary programs.

**How it showed.** A classifier that grew confident ended with `FloatingPointError: underflow encountered in
divide`, and exit 1.

**Cause.** `torch/means.py` divided the summed gradients with NumPy, under the program's own settings for float
errors.

**Fix.** That division ignores them, as torch's would. No other arithmetic in a worker was found to heed them: sums
that overflow, in three float types, already passed.

**Test.** `test_a_mean_gradient_may_underflow` in `tests/interface/test_float_errors.py`. `test_sums_may_overflow`
beside it passed before too.

**Cost.** One `np.errstate` for each gradient, not measured.
