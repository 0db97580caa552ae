# One table of digits had a sound corpus of bytes refused

An independent test of records found it.

**Cause.** The first 32 KiB of any file decided.

**Fix.** The sample is 64 pieces from all over the file. `tests/data/test_not_tokens.py` shows it.

**Cost.** 64 reads a file, and a short stretch of another width can pass. Among ten files or fewer,
one file's first MiB still decides.
