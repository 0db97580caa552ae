# An `id()` or a descriptor of the old process was restored

An independent test of carried data found it.

- How it showed: Each resume exited 1.
- Cause: Every int was saved as it was.
- Fix: An address is saved as its object. A descriptor that is kept is named as unsaved.
- Test: `tests/state/test_whole_restore.py`.
