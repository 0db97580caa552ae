# A bar that only rank 0 has refused a resume

An independent test of carried data found it.

- How it showed: Exit 2, for the effect of `bar.set_description()`.
- Cause: A rank with no bar took that name for a setter's.
- Fix: A bar's setters count as output.
- Test: `tests/state/test_whole_restore.py`.
