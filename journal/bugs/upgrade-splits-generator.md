# A generator with two names came back as two from a checkpoint of 0.3.0

**Found by** an independent test of upgrades. It came with the fix of `generator-with-two-names.md`.

**How it showed.** A run that 0.3.0 had stopped resumed to another model, with exit 0.

**Cause.** A snapshot with no `containers` record was read as one in which nothing had two names. Lists
and dicts were split in the same way. Objects were not, since they stay where `join` found them.

**Fix.** A state that had two names at `join` now always says what became of them, by `containers` or
`parted`. Without either, `state/old_sharing.py` keeps those together whose saved values are equal.

**Test.** The two tests of two names in `tests/state/test_older_snapshots.py`.

**Cost.** One digest of each such value when an old checkpoint is restored. This joined too much: see
`upgrade-joins-parted-containers.md`.

**Other ways.** A new version number would have changed the bytes of every snapshot.
