# A resume lost a list in a module that only a function imports

An independent test of carried data found it.

- Cause: No variable led to the module.
- Fix: Each own module is searched, from the end of its import. See [the design](../whole-restore.md) for its costs.
- Test: `tests/state/test_whole_restore.py`.
