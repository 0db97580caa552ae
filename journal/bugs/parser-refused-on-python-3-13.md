# A `ConfigParser` is not restored on Python 3.13 (fixed)

**Found by** CI.

**How it shows.** A change to a parser behind a flag is refused as a lost effect, where Python 3.11 restores it.

**Cause.** The newer parser keeps its comment prefixes in a `SimpleNamespace`, which `parts/held.py` took for more than data.

**Fix.** A namespace is data if its attributes are.

**Test.** `test_a_change_is_restored_with_its_flag`, in `tests/state/test_held_objects.py`, on Python 3.13.
