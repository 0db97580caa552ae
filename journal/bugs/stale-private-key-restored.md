# A restore put a stale private key over a fresh one

**Found by** an independent test of the fixes for security, as a lead.

**How it showed.** A loop renews `SSH_PRIVATE_KEY`. A resume that began with a newer key got the saved one.

**Cause.** A credential is known by its name, and the list lacked that ending.

**Fix.** The list has it, with passphrases, connection strings and the keys of accounts. A name is still the only sign. To keep every variable that begins with another value would undo a loop's own change, and so cost a value.

**Test.** `test_a_restore_spares_a_fresh_credential`, in `tests/launcher/test_private_files.py`.

**Cost.** None.
