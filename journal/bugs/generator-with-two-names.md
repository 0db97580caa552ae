# A generator with two names came back as two, or two as one

**Found by** an independent test of how the state is restored.

**How it showed.** With a second name, a resume exited 0 with another weight. Once two names had
parted, no resume worked.

**Cause.** A generator was saved by value, and set in whichever object lay at its place.

**Fix.** Generators are followed like lists and dicts, by `state/identities.py`.

**Test.** `generators_join_and_part` in `tests/state/test_identities.py`, which restores a worker at
every step, and once more from that worker. It fails on d97963f.

**Cost.** See `../identities.md`.

**Other ways.** Two NumPy generators that training puts on one bit generator are still saved as two.
