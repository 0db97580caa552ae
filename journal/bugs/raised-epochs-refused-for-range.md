# More epochs were refused for a `range`

An independent test of carried data found it.

- How it showed: Exit 2, for the place in `for epoch`.
- Cause: The checkpoint lacked the range's first bounds.
- Fix: It has them, and the place is moved into the longer range.
- Test: `tests/state/test_whole_restore.py`.
