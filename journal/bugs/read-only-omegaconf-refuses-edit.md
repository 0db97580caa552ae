# An OmegaConf that is only read refused an edit

An independent test of carried data found it.

- How it showed: Exit 2 after two settings were added.
- Cause: A read fills its private cache of flags, which was saved by position.
- Fix: That cache is saved only along with a real change.
- Test: `tests/state/test_exempt_data.py`.
