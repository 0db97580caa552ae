# A missing feature was reported as a full disk

**Found by** two cases taken from public reports: `share-without-rename` and `store-without-conditional-put`.

**How it showed.** A mount that cannot rename, and a store without conditional writes, both ended in "Make room", the second after 58 s.

**Cause.** One remedy was given for every error, and "not implemented" was retried.

**Fix.** Each is named at once. The job does not go on without them, since they make a file whole and keep two jobs apart.

**Test.** `tests/storage/test_errors.py`.
