# After a resume on more workers, the last rank had 11 of 20 rows

An independent test of carried data found it.

- Cause: A new rank began afresh what another had kept.
- Fix: That is refused, where the source shows it. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
