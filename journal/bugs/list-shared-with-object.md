# A container that an object shared with the state was parted by a restore

**Found by** an independent test of how the state is restored.

**How it showed.** A dict lay in the state and in an object's `state_dict`. After a resume there
were two, and with two workers the job exited 4 with no fault.

**Cause.** Sharing was recorded only outside objects, and not for a `bytearray`.

**Fix.** It is recorded everywhere. After an object has loaded, the intended container is put where
its copy landed, and a restore fails by name if that did not work.

**Test.** `an_object_shares_a_container` in `tests/state/test_identities.py`, which restores a
worker at every step, and once more from that worker. It fails on d97963f.

**Cost.** See `../identities.md`.

**Other ways.** Handing the object the shared container itself would need no search of its
attributes. But a `load_state_dict` that clears its own list and then extends it would clear what it
is about to read.
