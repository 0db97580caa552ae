# An item deep in a long container was restored as a copy

**Found by** reading the code of [the whole restore](../whole-restore.md).

**How it showed.** A pass kept `x = rows[500]["seen"]`, where `rows` had over 1,000 items and was unchanged. After a resume, a change through `x` did not reach `rows`.

**Cause.** Only the first level of such a container was indexed by identity.

**Fix.** The digest of a container already gathers the addresses in it. `bulk_items.py` keeps them for one search, and looks for a path only when a change holds one of them.

**Cost, and what is left.** A save holds a table of those addresses. A program that keeps a deep item pays a walk in Python down to its level. Neither was timed.

**Test.** `tests/state/test_deep_sharing.py`.
