# An item deep in a long container is restored as a copy

**Open.** It was found by reading the code of [the whole restore](../whole-restore.md).

**How it shows.** A pass keeps `x = rows[500]["seen"]`, where `rows` has over 1,000 items and is unchanged at the checkpoint. After a resume, a change through `x` does not reach `rows`. Nothing is named.

**Cause.** Only the first level of such a container is indexed by identity.

**Why it stays.** A full index would visit each record of a corpus in Python at every checkpoint. It was not tried.

**Test.** `tests/open/test_deep_sharing.py`.
