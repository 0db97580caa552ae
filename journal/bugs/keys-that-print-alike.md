# Keys that print alike made a restore drop a list's sharing

**Found by** an independent test of how the state is restored.

**How it showed.** With the keys 1 and '1' in one dict, a list with two names came back as two.

**Cause.** Containers were recorded by their printed names.

**Fix.** A place's name is made unique, in the same way when saving and when restoring.

**Test.** `keys_print_alike` in `tests/state/test_identities.py`, which restores a worker at every
step, and once more from that worker. It fails on d97963f.

**Cost.** None.

**Other ways.** The first attempt held.
