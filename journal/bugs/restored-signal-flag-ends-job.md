# A restored flag of a signal ended the job

An independent test of carried data found it.

- How it showed: The resume took the `break` again, and finished half trained.
- Cause: The flag was saved like a pass's data.
- Fix: What a handler has set stays the new process's own.
- Test: `tests/state/test_exempt_data.py` and `tests/state/test_whole_restore.py`.
