# Flax's best model refused a resume

**Found by** an independent test of carried data.

**How it showed.** `best = state["ts"]` could not be saved, and a copy of `nnx.state(model)` could not be restored.

**Cause.** The first holds optax's closures, and the second a weak reference to JAX's trace.

**Fix.** A static field of a node in `state` is saved as its name there. The state of a trace is made anew.

**Cost, and what is left.** An assignment to an optax state's `hyperparams` behind carried data is still taken for a lost effect.

**Test.** `tests/state/test_hidden_attributes.py`.
