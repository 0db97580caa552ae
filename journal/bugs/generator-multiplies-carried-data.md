# A random generator made each machine's data another

An independent test of carried data found it.

- How it showed: Checkpoints held equal data once for each machine, and each resume said that it overrides the generator. No release has it.
- Cause: The digest of its first value had addresses in it.
- Fix: It is sampled by value.
- Test: `tests/state/test_whole_restore.py`.
