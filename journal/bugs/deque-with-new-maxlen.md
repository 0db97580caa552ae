# A deque with another `maxlen` could not be restored

**Found by** an independent test of how the state is restored.

**How it showed.** Every resume exited 2. So it did for a `defaultdict` with another factory.

**Cause.** The first container was refilled whenever its type was the same.

**Fix.** It is refilled only if those options are the same too.

**Test.** `a_container_gets_other_options` in `tests/state/test_identities.py`, which restores a
worker at every step, and once more from that worker. It fails on d97963f.

**Cost.** None.

**Other ways.** The first attempt held.
