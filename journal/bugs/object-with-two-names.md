# An object with two names came back as two

**Found by** an independent test of how the state is restored.

**How it showed.** A pass named a member of a population as the champion. After a resume the two
changed apart, with exit 0.

**Cause.** Objects were saved by value under each name.

**Fix.** The snapshot's `places` may name one object twice. One that has parted from its second name
is played by a copy.

**Test.** `an_object_gets_a_second_name` in `tests/state/test_identities.py`, which restores a
worker at every step, and once more from that worker. It fails on d97963f.

**Cost.** See `../identities.md`.

**Other ways.** The first attempt held.
