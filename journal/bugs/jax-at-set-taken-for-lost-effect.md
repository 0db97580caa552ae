# JAX's `.at[i].set()` was taken for a library's lost effect

**Found by** an independent test with 31 new scripts.

**How it showed.** With `curve = curve.at[epoch].set(loss)` behind a counter, a long job's resume and every fork exited 2. 0.5.0 did so too.

**Cause.** Any `set` of a common library counted as a setting.

**Fix.** If the variable holds a JAX array, what follows its `at` is JAX's arithmetic.

**Test.** "an item of jax" in `tests/state/test_guarded_output.py`.

**Cost.** None.

**What is left.** The same test found that a call by a computed name, `getattr(callback, name)()`, was refused in this way. [That is mended](optax-hyperparams-taken-for-lost-effect.md).
