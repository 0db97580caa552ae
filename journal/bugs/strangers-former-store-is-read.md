# A job that was moved read the store that a stranger's folder names

**Found by** an independent test of the operator's tools. It is the rest of [that find](reading-commands-call-strangers-store.md).

**How it showed.** `run --checkpoint-dir mine` on someone else's folder sent requests to the store in its `run.json`, with the user's credentials for such a store.

**Cause.** A job looks in its former shared folders for its last steps and its checkpoints. `SharedHistory._formers` took them from the note and the ledger, and did not ask whether the user chose them.

**Attempts.** Two were built, and each kept the stranger's store from being called. Each also stopped a user's own job, which was moved from S3 to a disk with a new home, and which had exited 0:

| With a former store that this home has not named | The user's own job |
| --- | --- |
| Refuse it | Exits 2 |
| Pass it over | Exits 2, since its last steps may lie there. Its checkpoints would be stranded too |

A seal on the store's name would spare a job that keeps its secret. It was not built. A job of 0.5.0, or one with a new home and no secret, has nothing that a stranger's folder lacks.

**Fix.** The first, with a way on: the move exits 2, prints the store, and asks for `--trust` once. A stranger's ledger can name any host and any scheme that fsspec serves, so that is worth one refusal.
Once the job has got further in its new folder, such a store is passed over with a warning, as a broken one is. Otherwise a pool's new machines, which have new homes, would exit 2 whenever a checkpoint was missing.

**Tests.** `test_no_command_calls_the_store_that_their_note_names`, and `test_with_another_home_a_job_moves_off_the_store_only_with_trust` on SeaweedFS.
