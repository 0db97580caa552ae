# A tensor that the loop set through a layer's method was taken for a cache

**Found by** an independent test of the fix of `documented-cache-blocks-resume`, which had caused it.

**How it showed.** The loop set a mask through a property, or through a method that `forward` also calls. A long
job resumed without it, and ended with another model.

**Cause.** Every method that `forward` mentions counted as part of the forward pass alone.

**Fix.** An attribute is no cache if a method that writes it, or that leads to one which does, is mentioned
anywhere else in the program or in the layer's other methods.

**Test.** `test_a_layers_cache_is_not_needed` in `tests/state/test_carried.py`.

**Cost.** A cache whose helper the program also calls once, as to fill it before the loop, is needed again.
