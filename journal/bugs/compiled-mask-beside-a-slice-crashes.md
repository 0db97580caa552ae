# A compiled function with `x[:, mask]` crashed

**How it showed.** An independent test got `InternalTorchDynamoError: unhashable type: 'slice'` at the first call, with Python 3.11. Release 0.6.0 ran the same program. Three of 22 small functions with [a size from values](../sizes-from-values.md) crashed so, all with a slice beside the mask. No release had it.

**Cause.** The wrapper was rewritten from the code that torch had made. torch hashes the code that it rewrites, and had put the slice among that one's constants.

**Fix.** It is rewritten from the program's own code, which has the same arguments and always has a hash. All 22 then gave the values and gradients of eager mode.

**Test.** `by_a_mask_of_columns` in `tests/pytorch/compiled_experts.py`, which raised that error before.
