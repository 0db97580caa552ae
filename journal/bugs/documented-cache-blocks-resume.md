# The cache that the manual allows blocked every resume

**Found by** an independent test of ordinary programs.

**How it showed.** A table of positions in a buffer with `persistent=False` grew once in a forward pass. It was
named as carried, and after a minute of steps each resume exited 2. 0.3.0 resumed it with the right bits.

**Cause.** The search did not tell a value that a layer's `forward` keeps from one that the loop changes.

**Fix.** `state/outside/caches.py` reads the layer's source. An attribute is a cache if only `forward` and the
methods that it mentions set it, and never from its old value. A cache is still named, but as harmless. A counter,
a running maximum, a recurrent state and anything that the loop also writes stay needed.

**Test.** `test_a_layers_cache_is_not_needed` in `tests/state/test_carried.py`.

**Cost.** A cache that the loss does depend on, as in a dynamic rotary embedding written in `forward`, no longer
stops a resume by name. It breaks the rules, and is left to the comparison of replayed steps, as in 0.3.0.

**What failed.** Two other ways were weighed and not built. Asking that the old table be a prefix of the new one
misses the length that is kept beside it, and caches of masks. Sampling before and after each body would show who
made a change, but a cache changes in few steps, and the search runs in few.

The ordinary program `recurrent`, which caches a mask, was expected to need its cache. It is now among those that resume without.
