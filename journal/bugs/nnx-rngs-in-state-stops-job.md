# `nnx.Rngs(seed)` in `state` stopped the job

**Found by** an independent test of programs in JAX.

**How it showed.** It exited 4 at step 0, for a change between `join` and the loop.

**Cause.** `Rngs` answers any attribute with its default stream. So it seemed to have a `state_dict`, and each call of that drew a key.

**Fix.** An object of nnx has one only if its class does.

**Test.** `test_saving_nnxs_rngs_draws_no_key` in `tests/jax_programs/test_jax_state.py`.
