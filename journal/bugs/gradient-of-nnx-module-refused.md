# `map_reduce` refused `jax.grad` of an nnx module

**Found by** an independent test of programs in JAX.

**How it showed.** It exited 2, saying that the state had no such module.

**Cause.** The state knew such a module by its graph, and never by its form as a tree.

**Fix.** `Forms` also notes those forms, for results alone.

**Test.** `test_a_gradient_may_have_the_class_of_an_nnx_module` in `tests/jax_programs/test_jax_state.py`.

**Cost.** One more walk of each module at `join`.
