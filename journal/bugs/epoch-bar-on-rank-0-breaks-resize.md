# A bar of epochs on rank 0 broke a resize

An independent test of carried data found it.

- How it showed: A new rank began its epochs again, and a shrink exited 2.
- Cause: A hidden bar waits at another `yield`, so the ranks disagreed.
- Fix: Both count as one place.
- Test: `tests/state/test_whole_restore.py`.
