# Commands that only read called the store that a stranger's note names

**Found by** an independent test of the operator's tools.

**How it showed.** `status`, `verify`, `stop`, `export` and `fork` sent requests to the URL in someone else's `run.json`, with the user's credentials. No upload was seen.

**Cause.** Only `run` and `launch` asked whether the user had chosen that store.

**Fix.** `RunFiles.shared` asks, and all those commands go through it.

**Test.** `test_no_command_calls_the_store_that_their_note_names`, in `tests/postmortem/test_trusted_folders.py`.

**Cost.** Such a command needs `SAMESTEP_TRUST=1` for a run that has ended, if its store was named with another home or under 0.5.0.

A run that is given another `--checkpoint-dir` [had the same fault](strangers-former-store-is-read.md).
