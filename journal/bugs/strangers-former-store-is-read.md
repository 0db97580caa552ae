# A job that is moved reads the store that a stranger's folder names (open)

**Found by** an independent test of the operator's tools. It is the rest of [that find](reading-commands-call-strangers-store.md).

**How it shows.** `run --checkpoint-dir mine` on someone else's folder sends requests to the store in its `run.json`, with the user's credentials for such a store.

**Cause.** A job looks in its former shared folders for its last steps and its checkpoints. `SharedHistory._formers` takes them from the note and the ledger, and does not ask whether the user chose them.

**Attempts.** Two were built, and each kept the stranger's store from being called. Each also stopped a user's own job, which was moved from S3 to a disk with a new home, and which exits 0 today:

| With a former store that this home has not named | The user's own job |
| --- | --- |
| Refuse it | Exits 2 |
| Pass it over | Exits 2, since its last steps may lie there. Its checkpoints would be stranded too |

A seal on the store's name would spare a job that keeps its secret. It was not built. A job of 0.5.0, or one with a new home and no secret, has nothing that a stranger's folder lacks.

**Test.** An expected failure in `tests/open/test_strangers_folders.py`.
