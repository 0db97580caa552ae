# A cache of images refused a resume

An independent test of carried data found it.

- How it showed: Exit 2, for the cache.
- Cause: What could not be encoded was named, whoever had changed it.
- Fix: Images are saved, and a cache that cannot be begins afresh, whole.
- Test: `tests/state/test_whole_restore.py`.
