# `map_reduce` refused a gradient in an `OrderedDict`

**Found by** an independent test of programs in JAX.

**How it showed.** It exited 2, saying that the state had none.

**Cause.** The state takes it for a plain container, and an outline did not.

**Fix.** An outline may have an `OrderedDict`, and any `defaultdict` that a state may have.

**Test.** `test_a_rank_with_only_the_outline_builds_the_returned_tree` in `tests/jax_programs/test_jax_state.py`.
