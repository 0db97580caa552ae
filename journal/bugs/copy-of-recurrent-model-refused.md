# A copy of an LSTM refused a resume

An independent test of carried data found it.

- How it showed: Exit 2, for `best_model`.
- Cause: Its weak references could not be encoded.
- Fix: They have a recipe.
- Test: `tests/state/test_whole_restore.py`.
