# A `cached_property` refused an unedited job

An independent test of carried data found it.

- How it showed: Exit 2, since another key of its settings had the process's id. No release has it.
- Cause: All of a dict counted as its input.
- Fix: Only the keys that it names count.
- Test: `tests/state/test_exempt_data.py`.
