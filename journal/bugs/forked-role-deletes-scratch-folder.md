# A forked role deleted its launcher's temporary folder (fixed before any release)

**How it showed.** `samestep fork` replayed its steps, and then exited 2 with "holds no run". Every command that reruns steps in a scratch folder was open to it.

**Cause.** A role that is forked from its launcher runs the exit handlers when it ends, and it had inherited the launcher's. One of those removes each `TemporaryDirectory`.

**Fix.** The fork clears them first.

**Test.** `tests/launcher/test_blanks.py`, seen to fail.
