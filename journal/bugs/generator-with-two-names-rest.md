# Two generators on one bit generator came back as two

**Found by** an independent test of the gaps that the journal and the manual had listed.

**How it showed.** A pass made two `Generator`s of one `PCG64`. The resume exited 0 with 243.0737 for 242.5232.

**Cause.** A snapshot recorded which generators were one, but not their bit generators.

**Fix.** The record's key `bits` names the bit generator that a later generator shares with another, or with one from `join`. A restore makes them on that one.

**Test.** `test_generators_go_on_sharing_a_bit_generator` in `tests/state/test_identities.py`.

**Cost.** Earlier checkpoints lack the key, and are restored as before.
