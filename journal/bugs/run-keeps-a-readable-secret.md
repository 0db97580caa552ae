# `run` went on with a secret that others knew

**Found by** an independent test of security.

**How it showed.** After a zip file had dropped its modes, another user read `RUN/secret` and stopped the resumed job.

**Cause.** `RunFolder.make_secret` kept any file that it found.

**Fix.** Each start makes a new secret. Checking the mode would not do, since a folder's author knows the secret whatever its mode.

**Test.** `test_run_never_uses_a_secret_that_it_finds` in `tests/launcher/test_private_files.py`.

**Cost.** A copy of `RUN/secret` serves for one run, as the ports already did.
