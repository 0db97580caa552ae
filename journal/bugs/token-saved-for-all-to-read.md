# A renewed token lay in checkpoints that all could read

**Found by** an independent test of security.

**How it showed.** A pass set `HF_TOKEN` from a private file, and each checkpoint had it, with mode 644. A resume also put that token over a fresh one.

**Cause.** Carried data was written under the umask, and restored like any other value.

**Fix.** A checkpoint's file or block with carried data has mode 600, in copies too. A variable that is named like a credential is not restored if this process began with another value than the saver did. Under plain `python`, `join` also takes `SAMESTEP_SECRET` out of the environment.

**A failed attempt.** I first made every checkpoint private. `test_another_user_can_read_a_finished_run` then failed, since `verify` reads them.

**Test.** `tests/launcher/test_private_files.py`.

**Cost.** Other users can no longer read or verify a checkpoint that has carried data. A token in `state` is still under the umask, and a store has only its own permissions.
