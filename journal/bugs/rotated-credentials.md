# A job never read rotated keys

**Found by** a case taken from public reports on s3fs.

**How it showed.** It exited 1 at its last checkpoint, with "Bad Request" and "Make room".

**Cause.** Each process kept its first client.

**Fix.** After a refusal, a request is tried once more with a new client. "Make room" is now said only for `ENOSPC` and `EDQUOT`, and a refusal names the right that it needs.

**Test.** `tests/storage/test_errors.py`.
