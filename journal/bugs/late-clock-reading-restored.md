# A reading that a pass took first came from the old process

An independent test of carried data found it.

- How it showed: A time budget counted the time in the queue.
- Cause: Only a variable that began as a reading counted as one.
- Fix: One that only ever gets `monotonic()` or `perf_counter()` is restored as the time of the restore. A late `time.time()` is still restored, since it means the same in any process.
- Test: `tests/state/test_exempt_data.py`.
