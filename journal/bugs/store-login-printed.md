# The login of an `s3://` URL was printed

**Found by** an independent test of the operator's tools.

**How it showed.** With `s3://KEY:SECRET@bucket/job`, `status` and a pool's log said `Invalid bucket name "KEY:SECRET@bucket"`. 0.5.0 did so too.

**Cause.** s3fs takes the login for a part of the name, and a library's message lost a login only after `://`.

**Fix.** Each login that the process was given is taken out of the message, wherever it stands.

**Test.** `test_a_login_is_scrubbed_where_a_library_quotes_it_as_a_name`, in `tests/stores/test_credentials.py`.

**Cost.** None.
