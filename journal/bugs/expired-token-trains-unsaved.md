# A job with an expired token trained on, and saved nothing

**Found by** an independent test against a mock of S3.

**How it showed.** The job was at step 848 after 100 s, with only step 0 in the store. Each save was logged as "Bad Request".

**Cause.** S3 answers an expired token with 400, and to a HEAD it can give no reason. Only a 403 counted as a refused credential, and no other failure to save had a limit.

**Fix.** After a 400, a GET asks for the reason. And any failure to save [stops the job after ten minutes](../cannot-save.md).

**Test.** `tests/stores/test_unsaved.py`.
