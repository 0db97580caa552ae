# `load_state` cut JAX's 64-bit arrays to 32 bits

**Found by** an independent test of programs in JAX.

**How it showed.** A script that had imported JAX without `jax_enable_x64` read 5,000,000,000 as 705,032,704.

**Cause.** `jax.numpy.array` narrows the dtype in silence.

**Fix.** An array that JAX would narrow comes back as NumPy's.

**Test.** `test_an_array_of_64_bits_is_never_narrowed` in `tests/jax_programs/test_jax_state.py`.
