# A set of frozensets could not be restored

**Found by** an independent test of how the state is restored.

**How it showed.** Every resume exited 2.

**Cause.** Members were sorted, and keys named, by a text that depends on how a frozenset was made.

**Fix.** Both use the text of the frozenset as a restore would make it. That equals the old text
wherever a restore used to work, so those digests stay.

**Test.** `sets_are_walked_and_popped` in `tests/state/test_identities.py`, which restores a worker
at every step, and once more from that worker. It fails on d97963f.

**Cost.** None.

**Other ways.** The first attempt held.
