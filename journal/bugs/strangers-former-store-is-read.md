# A job that is moved reads the store that a stranger's folder names (open)

**Found by** an independent test of the operator's tools. It is the rest of [that find](reading-commands-call-strangers-store.md).

**How it shows.** `run --checkpoint-dir mine` on someone else's folder sends requests to the store in its `run.json`, with the user's credentials for such a store.

**Cause.** A job looks in its former shared folders for its last steps and its checkpoints. `SharedHistory._formers` takes them from the note and the ledger, and does not ask whether the user chose them.

**Fix.** None was built. To pass such a store over would strand the checkpoints of a job that is moved from a new container, or after an upgrade.
To refuse it could stop each later start of a moved job in a new container, since the ledger lists its former stores for good.

**Test.** An expected failure in `tests/open/test_strangers_folders.py`.
