# Python 3.14 refused a loop with `enumerate`

An independent test of carried data found it.

- How it showed: Exit 2, for its count.
- Cause: The layout of 3.14's frames was not known.
- Fix: It is known, and CI has a stage on 3.14.
- Test: `tests/state/test_restored_data.py`.

Its case's check compares two lines by an unquoted `[[ == ]]`, which takes the brackets in them for a pattern. So it fails although both runs print the same weights and digest.
