# A running average that read its old value through a helper was taken for a cache

**Found by** an independent test of the fix of `documented-cache-blocks-resume`, which had caused it.

**How it showed.** A layer's `forward` kept an average in a plain attribute, and read it through a method or
`getattr`. A long job resumed without it, and ended with another model.

**Cause.** The new value was traced only through the variables of one function.

**Fix.** It is traced through all that `forward` calls on `self`: variables, other attributes, arguments and
results. A value that comes from the layer as a whole, as by `getattr`, is not fresh. Only a tensor's length,
shape, type and device may be taken from the old value.

**Test.** `test_a_layers_cache_is_not_needed` in `tests/state/test_carried.py`.

**Cost.** Variables of one name in different methods count as one, so some true caches are needed. A value that
depends on the old one only through a condition still passes, as the length of a growing table must.
