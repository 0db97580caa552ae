# The leads on saved state

A review of 0.5.0's design named places that might repeat four causes of lost data. "Read" means that the verdict comes from the code alone.

## A missing shared folder reads as new

| Lead | Verdict | Evidence |
| --- | --- | --- |
| `give_token`, `Tenancy._renew`, `pool_sets.show`, `require_writable` and `Archivist._save` write to a bare mount point | Mended: each creates its file under [an anchor](anchors.md) | Read. `tests/promises/test_mounts.py` has the fault |
| `Tenancy._lock` keeps a file that has died with its mount | Mended: the next hold locks anew. Every later hold used to fail | `tests/storage/test_lost_lock.py`, with a simulated `ESTALE` |
| `Archive._names` reads "missing" as "empty" | Harmless for the leader, which checks the folder after the listing, and whose write beneath a mount point fails. At worst it writes its own entries again | A run whose `history` was deleted. It stopped, finished from the shared folder alone with the right digest, and passed `verify` |

## Deletion does not count copies

| Lead | Verdict | Evidence |
| --- | --- | --- |
| A resize dismisses machines unchecked | [Mended](keeping-copies.md) | `tests/simulation/test_copy_stories.py` |
| One copy of a new `best` releases three of the old | Mended: it is copied up to three disks. The old name's files may go first | A run in which two of three disks took no writes. The new `best` had one copy, the others were ordered, and the log said that they failed. The old files were ordered deleted all the same |
| A leader is lost while a checkpoint is copied | Harmless: the next works the orders out anew | `test_a_new_leader_goes_on_with_the_copies` |
| A Trainer's export deletes the old folder first | Mended: it replaces one file at a time | A run that was killed after the first file. The folder had every file then, and the right weights at the end |
| `Archive.write` removes covered segments unread | Harmless: the new one is durable first, the ledger has the entries, and a good halt reads the copy back | The same run as for `_names`, with each segment damaged in its place |

## What is saved is not what was compared

| Lead | Verdict | Evidence |
| --- | --- | --- |
| `Session._donate` copies a state inside a step function that has shifted it | It happens, but only to a program that breaks the rule against that, and the job exits 4 | Three runs with a kill, on three workers: with sums that depend on the state, with ones that do not, and with `balance` |
| `PieceSaving._fetched` writes a piece unvoted | Mended | `test_a_piece_that_flips_at_rest_enters_no_checkpoint` |
| `fork._copy_checkpoint` ignores the edition | Harmless: the old edition's data is what the job had at that step | After an edit that changed a list, and `--recover origin`, forks before and after the edit's step ended with their parent's list |

## A rerun has its guards off

| Lead | Verdict | Evidence |
| --- | --- | --- |
| `check_fork`, `require_proof` and `latest_restore` relax for a rerun | Harmless: `replay` keeps nothing, and `fork` judges the state and what its checkpoint lacks | With an unsaved generator, forks at a checkpoint, between two, and of such a fork all exited 2 and named it. And [the test for edits](bugs/edited-program-rebuilds-wrong-state.md) |
| A rerun inherits `--recover lossy` | Harmless: those steps ran without the data, and the fork must accept the loss itself | `test_a_fork_does_not_inherit_its_parents_consent_to_a_loss` |
| `_checked_rerun` retries without its check | [Mended](bugs/fork-takes-own-mistake-for-a-glitch.md): the state could be wrong | A run with another environment variable |
